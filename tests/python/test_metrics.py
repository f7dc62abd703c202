"""What each daemon's /metrics shows to a scraper with the token, and to anyone else."""

import json
import os
import re
import tomllib
import urllib.error
import urllib.request
from pathlib import Path

import numpy as np
import pytest

import fairfetch
from harness import FAIRFETCH, output, wait_for


@pytest.fixture(params=["controller", "server", "node"])
def scrape(request):
    config = tomllib.loads(Path(os.environ["FAIRFETCH_DIR"], "cluster.toml").read_text())
    url = f"http://{config[request.param][0]['admin']}/metrics"

    def get(token=None):
        headers = {"Authorization": f"Bearer {token}"} if token is not None else {}
        with urllib.request.urlopen(urllib.request.Request(url, headers=headers)) as reply:
            return reply.read().decode()

    with fairfetch.Job() as job:
        job.store(request.node.name, np.ones((8192, 128), np.float32))[:]
        yield get


def test_only_the_token_shows_tenants(scrape):
    token = output(FAIRFETCH, "metrics-token").strip()
    wait_for(lambda: 'tenant="' in scrape(token))
    series = [line for line in scrape().splitlines() if not line.startswith("#")]
    assert any("_epoch" in line for line in series)
    assert [line for line in series if "tenant" in line or "default" in line] == []


def test_a_wrong_token_is_refused(scrape):
    token = output(FAIRFETCH, "metrics-token").strip()
    for wrong in ("", token[:-1], token + "0"):
        with pytest.raises(urllib.error.HTTPError, match="403"):
            scrape(wrong)


@pytest.mark.parametrize("scrape", ["node"], indirect=True)
def test_a_row_that_is_missed_counts_once(scrape):
    token = output(FAIRFETCH, "metrics-token").strip()
    with fairfetch.Job(credential=output(FAIRFETCH, "tenant", "add", "counted").strip()) as job:
        table = job.store("rows", np.ones((100_000, 128), np.float32))
        for row in np.random.default_rng(1).choice(100_000, 200, replace=False):
            table[row]
        stats = job.stats()
        page = scrape(token)
    for count in "reads", "misses":
        last_tenants = re.findall(rf"tenants_{count}_total{{.*}} (\d+)", page)[-1]
        assert int(last_tenants) <= stats.reads
        assert int(last_tenants) > 0


@pytest.mark.parametrize("scrape", ["server"], indirect=True)
def test_a_server_counts_rows_as_the_blocks_that_they_would_fill(scrape):
    def count(kind):
        return int((re.findall(rf"tenants_{kind}_total{{.*}} (\d+)", scrape(token)) or [0])[-1])

    def hint():
        table.hint(ids[8192:16_384] + random.integers(8) * 32_768)
        return count("prefetch_blocks") > 0

    token, random = output(FAIRFETCH, "metrics-token").strip(), np.random.default_rng(1)
    credential = output(FAIRFETCH, "tenant", "add", "sparse").strip()
    with fairfetch.Job(credential=credential, prefetch="off") as job:
        table = job.store("rows", np.ones((262_144, 64), np.float32))
        ids, before = random.permutation(32_768), count("demand_blocks")
        table[ids[:8192] * 8]
        # These are 512 blocks' worth, of which this server sends its part.
        wait_for(lambda: count("demand_blocks") - before > 64)
        assert count("demand_blocks") - before < 600
        wait_for(hint)
        assert count("prefetch_blocks") <= count("prefetches_offered")  # Both only rise.


@pytest.mark.parametrize("scrape", ["node"], indirect=True)
def test_an_agent_forgets_a_removed_tenant(scrape):
    with fairfetch.Job(credential=output(FAIRFETCH, "tenant", "add", "passing").strip()) as job:
        job.store("rows", np.arange(5000))[:]
    tenants = json.loads(output(FAIRFETCH, "tenant", "list", "--json"))
    (number,) = [each["id"] for each in tenants if each["name"] == "passing"]
    token = output(FAIRFETCH, "metrics-token").strip()
    assert f'tenant="{number}"' in scrape(token)
    output(FAIRFETCH, "tenant", "remove", "passing", "--delete-regions")
    wait_for(lambda: f'tenant="{number}"' not in scrape(token))
