"""What each daemon's /metrics shows to a scraper with the token, and to anyone else."""

import functools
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


def daemons(role):
    return tomllib.loads(Path(os.environ["FAIRFETCH_DIR"], "cluster.toml").read_text())[role]


def page_of(daemon, token=None):
    headers = {"Authorization": f"Bearer {token}"} if token is not None else {}
    request = urllib.request.Request(f"http://{daemon['admin']}/metrics", headers=headers)
    with urllib.request.urlopen(request) as reply:
        return reply.read().decode()


def id_of_tenant(name):
    tenants = json.loads(output(FAIRFETCH, "tenant", "list", "--json"))
    (number,) = [each["id"] for each in tenants if each["name"] == name]
    return number


@pytest.fixture(params=["controller", "server", "node"])
def scrape(request):
    with fairfetch.Job() as job:
        job.store(request.node.name, np.ones((8192, 128), np.float32))[:]
        yield functools.partial(page_of, daemons(request.param)[0])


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


def test_servers_count_rows_as_the_blocks_that_they_would_fill():
    def count(kind):
        """Of all servers, since either copy may serve a sealed table."""
        pages = "".join(page_of(server, token) for server in daemons("server"))
        series = rf'tenants_{kind}_total{{.*tenant="{tenant}".*}} (\d+)'
        return sum(map(int, re.findall(series, pages)))

    def hint():
        table.hint(ids[8192:16_384] + random.integers(8) * 32_768)
        return count("prefetch_blocks") > 0

    token, random = output(FAIRFETCH, "metrics-token").strip(), np.random.default_rng(1)
    credential = output(FAIRFETCH, "tenant", "add", "sparse").strip()
    tenant = id_of_tenant("sparse")
    with fairfetch.Job(credential=credential, prefetch="off") as job:
        table = job.store("rows", np.ones((262_144, 64), np.float32))
        ids, before = random.permutation(32_768), count("demand_blocks")
        table[ids[:8192] * 8]
        # These are 512 blocks' worth. A server that is slow has its part asked of the other too.
        wait_for(lambda: count("demand_blocks") - before > 500)
        assert count("demand_blocks") - before < 4096
        wait_for(hint)
        assert count("prefetch_blocks") <= count("prefetches_offered")  # Both only rise.


@pytest.mark.parametrize("scrape", ["node"], indirect=True)
def test_an_agent_forgets_a_removed_tenant(scrape):
    with fairfetch.Job(credential=output(FAIRFETCH, "tenant", "add", "passing").strip()) as job:
        job.store("rows", np.arange(5000))[:]
    number = id_of_tenant("passing")
    token = output(FAIRFETCH, "metrics-token").strip()
    assert f'tenant="{number}"' in scrape(token)
    output(FAIRFETCH, "tenant", "remove", "passing", "--delete-regions")
    wait_for(lambda: f'tenant="{number}"' not in scrape(token))
