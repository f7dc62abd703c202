"""A job that ends lets go of its replaced versions by a few commits, however many they are."""

import json
import os
import re
import signal
import time
import tomllib
import urllib.request
from pathlib import Path

import pytest
from harness import FAIRFETCH, output

import fairfetch

COUNT = 300


def count_commits():
    config = tomllib.loads((Path(os.environ["FAIRFETCH_DIR"]) / "cluster.toml").read_text())
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    pages = (direct.open(f"http://{each['admin']}/metrics").read() for each in config["controller"])
    return sum(int(re.search(rb"commit_seconds_count\S* (\d+)", page)[1]) for page in pages)


def publish(names):
    with fairfetch.Job() as job:
        job.publish_many(job.create_many(dict.fromkeys(names, 1), "sealed", replace=True))


def count_versions(names):
    regions = json.loads(output(FAIRFETCH, "region", "list", "--json"))
    return sum(region["name"] in names for region in regions)


@pytest.mark.parametrize("ending", ["close", "kill"])
def test_an_ending_job_shares_the_commits_for_its_replaced_versions(ending):
    names = [f"held-until-{ending}/{number}" for number in range(COUNT)]
    publish(names)
    job = fairfetch.Job()
    regions = job.open_many(names)
    if ending == "kill":
        reader, writer = os.pipe()
        if (worker := os.fork()) == 0:
            try:
                regions[0].gather(0, 1)
                os.write(writer, b"!")
                signal.pause()
            finally:
                os._exit(1)
        os.close(writer)
        assert os.read(reader, 1)
        os.close(reader)
        job.close()
    publish(names)
    assert count_versions(names) == 2 * COUNT
    before, began = count_commits(), time.monotonic()
    if ending == "kill":
        os.kill(worker, signal.SIGKILL)
        os.waitpid(worker, 0)
        while count_versions(names) > COUNT and time.monotonic() < began + 60:
            time.sleep(0.05)
    else:
        job.close()
    assert count_versions(names) == COUNT
    assert count_commits() - before < COUNT
