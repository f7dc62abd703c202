"""Sealed regions in a cluster whose servers have all crashed at once."""

import json
import os
import shutil
import signal
from pathlib import Path

import fairfetch
import numpy as np
import pytest
from harness import FAIRFETCH, attempt, comes_true, kill_all, local_cluster, output, wait_for

pytestmark = pytest.mark.timed
MIB = 1 << 20


def status():
    answer = {}

    def has_a_map():
        answer.update(json.loads(output(FAIRFETCH, "status", "--json")))
        return "epoch" in answer

    wait_for(has_a_map)
    return answer


def folder(server):
    return Path(os.environ["FAIRFETCH_DIR"], f"server-{server}.sealed")


def files():
    return set(Path(os.environ["FAIRFETCH_DIR"]).glob("server-*.sealed/*"))


def store_sparse(name, size):
    with fairfetch.Job() as job:
        region = job.create(name, size, "sealed")
        region.write([0], bytes(4096))
        region.seal()
        job.sync()


def crash_servers():
    kill_all("server")
    wait_for(lambda: all(each["role"] != "server" for each in status()["processes"]))


def kill_server(server):
    for each in status()["processes"]:
        if (each["role"], each["id"]) == ("server", server):
            os.kill(each["pid"], signal.SIGKILL)
    wait_for(lambda: not status()["servers"][server]["up"])


def stop_server(server):
    output(FAIRFETCH, "cluster", "stop", "server", server)
    wait_for(lambda: not status()["servers"][server]["up"])


def test_a_server_that_was_drained_and_stopped_hides_no_loss():
    with local_cluster(servers=4):
        store_sparse("table", 4 * MIB)
        output(FAIRFETCH, "drain", 3)
        stop_server(3)
        crash_servers()
        for server in range(3):
            shutil.rmtree(folder(server))
        for server in range(3):
            output(FAIRFETCH, "cluster", "start", "server", server)
        assert comes_true(lambda: status()["lost_sealed_regions"] == 1, 15)


def test_an_earlier_crash_keeps_no_room_from_second_copies():
    with local_cluster("--capacity", "128M", servers=4):
        output(FAIRFETCH, "put", "old", __file__)
        crash_servers()
        output(FAIRFETCH, "cluster", "up")
        store_sparse("sparse", status()["room_bytes"] - 16 * MIB)
        for server in 3, 2:
            wait_for(lambda: status()["degraded_shards"] == 0)
            stop_server(server)
        assert comes_true(lambda: status()["degraded_shards"] == 0, 15)


def test_files_that_one_server_gets_back_do_not_wait_behind_other_losses():
    with local_cluster(servers=3):
        for number in range(4):
            store_sparse(f"other{number}", 64 * MIB)
        others = files()
        store_sparse("table", 4 * MIB)
        crash_servers()
        kept = {path.name: path.read_bytes() for path in files() - others}
        for path in files():
            path.unlink()
        output(FAIRFETCH, "cluster", "up")
        wait_for(lambda: status()["lost_sealed_regions"] == 5)
        for name, data in kept.items():
            (folder(0) / name).write_bytes(data)
        assert comes_true(lambda: status()["lost_sealed_regions"] == 4, 15)
        assert attempt(FAIRFETCH, "get", "table", "-").returncode == 0


def test_a_full_server_stands_in_for_two_that_are_down():
    def have_fills_ended():
        now = status()
        return now["degraded_shards"] == now["shards_without_room"]

    with local_cluster("--capacity", "128M", servers=5), fairfetch.Job(timeout_ms=60_000) as job:
        rows = np.arange((status()["room_bytes"] - MIB) // 4096 * 512).reshape(-1, 512)
        job.store("table", rows)
        for server in 4, 3, 2:
            wait_for(have_fills_ended)
            job.sync()
            kill_server(server)
        with fairfetch.Job(node=1, timeout_ms=30_000) as reader:
            assert np.array_equal(reader.table("table")[:], rows)


def test_what_was_never_written_takes_no_room_and_comes_back_as_zeros():
    with local_cluster(), fairfetch.Job(timeout_ms=60_000) as job:
        store_sparse("table", 64 * MIB)
        assert len(files()) > 50
        assert sum(each.stat().st_size for each in files()) == 2 * 8192
        assert len({each.stat().st_ino for each in files()}) < len(files()) / 2
        crash_servers()
        shutil.rmtree(folder(0))
        output(FAIRFETCH, "cluster", "up")
        with job.open("table") as region:
            assert not region.gather([0], 64 * MIB).any()
        job.delete("table")
        wait_for(lambda: not files())


def test_files_that_are_removed_under_a_server_are_written_again_at_once():
    with local_cluster(servers=2), fairfetch.Job(timeout_ms=60_000) as job:
        job.store("rows", np.ones((1024, 1024), np.float32))
        job.sync()
        folder = Path(os.environ["FAIRFETCH_DIR"], "server-0.sealed")
        files = set(folder.iterdir())
        for file in files:
            file.unlink()
        wait_for(lambda: set(folder.iterdir()) == files)
