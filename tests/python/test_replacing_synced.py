"""A name that has been synced keeps a version on disk, however it is replaced."""

import contextlib
import json
import os
import signal
import threading
from pathlib import Path

import numpy as np
import pytest
from harness import FAIRFETCH, local_cluster, output, wait_for

import fairfetch

pytestmark = pytest.mark.timed
OLD, NEW = np.arange(1000), -np.arange(4_000_000)


@pytest.fixture
def job():
    with local_cluster(), fairfetch.Job(timeout_ms=60_000) as attached:
        yield attached


def servers():
    processes = json.loads(output(FAIRFETCH, "status", "--json"))["processes"]
    return [each["pid"] for each in processes if each["role"] == "server"]


def cut_power(pids):
    for pid in pids:
        os.kill(pid, signal.SIGKILL)
    wait_for(lambda: not servers())
    output(FAIRFETCH, "cluster", "up")


def break_disk(server):
    disk = Path(os.environ["FAIRFETCH_DIR"], f"server-{server}.sealed")
    wait_for(disk.exists)
    disk.rename(disk.with_name("gone"))
    disk.touch()


def by_store(job):
    job.store("name", OLD[::-1], replace=True)  # Nobody syncs this one.
    job.store("name", NEW, replace=True)


def by_snapshot(job):
    job.snapshot({"name": job.store("live", NEW, writable=True)}, replace=True)


def by_renaming(job):
    job.store("next", NEW)
    job.rename("next", "name", replace=True)


@pytest.mark.parametrize("sync, replace", [
    (lambda job: job.sync(), by_store),
    (lambda job: job.open("name").sync(), by_snapshot),
    (lambda job: output(FAIRFETCH, "sync"), by_renaming),
])
def test_a_power_cut_just_after_it_leaves_the_new_version(job, sync, replace):
    job.store("name", OLD)
    sync(job)
    pids = servers()
    replace(job)
    cut_power(pids)
    with fairfetch.Job(timeout_ms=60_000) as reader:
        assert np.array_equal(reader.table("name")[:], NEW)


def test_it_stays_if_its_successor_cannot_reach_the_disks(job):
    job.store("name", OLD).region.sync()
    successor = job.create("name", OLD.nbytes, "sealed", replace=True)
    successor.scatter(0, -OLD)
    cut_power(servers())
    with pytest.raises(fairfetch.Error, match="lost"):
        successor.seal()
    assert np.array_equal(job.table("name")[:], OLD)


def test_many_replacements_wait_out_an_outage_only_once(job):
    def publish():
        with pytest.raises(fairfetch.Error) as refusal:
            hasty.publish_many(successors)
        statuses.append(refusal.value.status)

    sizes, statuses = {f"data/{number}": 8 for number in range(200)}, []
    job.publish_many(job.create_many(sizes, "sealed"))
    job.sync()
    before, hasty = list(job.entries()), fairfetch.Job()
    successors = hasty.create_many(sizes, "sealed", replace=True)
    output(FAIRFETCH, "cluster", "stop", "server", 0)
    (publisher := threading.Thread(target=publish, daemon=True)).start()
    publisher.join(200)  # A timeout for each would take ten times as long.
    assert statuses == [fairfetch.Status.TIMEOUT] and list(job.entries()) == before


def test_a_synced_successor_is_renamed_while_a_server_is_down(job):
    job.store("name", OLD)
    job.store("next", -OLD)
    job.sync()
    output(FAIRFETCH, "cluster", "stop", "server", 0)
    with fairfetch.Job(timeout_ms=5000) as hasty:
        hasty.rename("next", "name", replace=True)
    assert [each.name for each in job.entries()] == ["name"]


def test_one_bad_disk_of_three_stops_no_replacement():
    with local_cluster(servers=3), fairfetch.Job(timeout_ms=60_000) as job:
        job.store("name", OLD).region.sync()
        break_disk(0)
        with contextlib.suppress(fairfetch.Error):
            job.store("name", NEW, replace=True)
        assert len(job.table("name")) == len(NEW)


@pytest.mark.parametrize("sync", [lambda job: job.sync(), lambda job: job.open("name").sync()])
def test_a_sync_that_fails_holds_up_no_replacement(job, sync):
    break_disk(0)
    job.store("name", OLD)
    with pytest.raises(fairfetch.Error, match="Not a directory"):
        sync(job)
    assert np.array_equal(job.store("name", -OLD, replace=True)[:], -OLD)
