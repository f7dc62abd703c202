"""What has been synced outlives every server."""

import contextlib
import json
import os
import shutil
import subprocess
import tempfile
from pathlib import Path

import fairfetch
import numpy as np
import pytest
from harness import FAIRFETCH, attempt, first, kill_all, local_cluster, output, pause, wait_for
from mounts import mounted

pytestmark = pytest.mark.timed
MIB = 1 << 20


def status():
    return json.loads(output(FAIRFETCH, "status", "--json"))


def lose_every_server():
    kill_all("server")
    wait_for(lambda: all(each["role"] != "server" for each in status()["processes"]))
    output(FAIRFETCH, "cluster", "up")


def test_a_table_is_lost_and_is_restored_from_its_snapshot():
    rows = np.arange(400_000).reshape(-1, 16)
    with fairfetch.Job(timeout_ms=60_000) as job:
        job.snapshot({"saved": job.store("live", rows, writable=True)})
        job.sync()
    lose_every_server()
    with fairfetch.Job(timeout_ms=60_000) as job:
        with pytest.raises(fairfetch.Error, match="lost"):
            job.table("live")[:]
        (table,) = job.snapshot({"live": job.table("saved")}, writable=True, replace=True)
        table.add([5], 1)
        rows[5] += 1
        assert np.array_equal(table[:], rows)


def test_fsync_returns_once_the_file_is_on_the_disks():
    data = os.urandom(4096)
    with mounted() as (folder, _), open(folder / "file", "wb", 0) as file:
        file.write(data)
        os.fsync(file)
        kept = Path(os.environ["FAIRFETCH_DIR"]).glob("server-*.sealed/*[0-9a-f]")
        assert sum(data in each.read_bytes() for each in kept) == 2


def test_what_a_region_grows_by_after_a_loss_is_not_lost():
    def is_lost(offset):
        try:
            assert not region.gather([offset], 4096).any()
        except fairfetch.Error as error:
            assert error.status == fairfetch.Status.DATA_LOST
            return True
        return False

    with fairfetch.Job(timeout_ms=60_000) as job:
        region = job.create("log", MIB)
        for size in MIB, 2 * MIB:
            lose_every_server()
            region.grow(size + MIB)
            assert not region.gather([size + 4096], MIB - 8192).any()
            region.scatter(size + 8, np.arange(4))
            assert region.gather([size], 48).view(int).tolist() == [[0, 0, 1, 2, 3, 0]]
            assert is_lost(size - 4096) and not is_lost(size + 8192)
            region.scatter(size, np.ones(MIB, np.uint8))
        (listed,) = (each for each in json.loads(output(FAIRFETCH, "region", "list", "--json"))
                     if each["name"] == "log")
        assert listed["lost_blocks"] == 2 * MIB // 4096


@pytest.mark.skipif(os.geteuid() != 0, reason="only root may trace the agent")
def test_a_node_whose_disk_hangs_opens_sealed_regions():
    with local_cluster(), fairfetch.Job(timeout_ms=10_000) as job:
        output(FAIRFETCH, "put", "sealed", "-", "--seal", "--node", 1, input="data")
        holds = Path(os.environ["FAIRFETCH_DIR"], "agent-0.holds")
        hang = "strace", "-f", f"-p{first('agent')}", f"-P{holds}", "--inject=all:delay_enter=600s"
        with subprocess.Popen(hang, stderr=subprocess.PIPE, text=True) as tracer:
            try:
                assert "attached" in tracer.stderr.readline()
                assert job.open("sealed").gather([0], 4).tobytes() == b"data"
            finally:
                tracer.kill()


def test_down_asks_for_room_for_servers_that_do_not_say_how_much(monkeypatch):
    with tempfile.TemporaryDirectory() as disk, contextlib.ExitStack() as stack:
        if attempt("mount", "-t", "tmpfs", "-o", "size=200M", "tmpfs", disk).returncode != 0:
            pytest.skip("it needs a small file system")
        stack.callback(output, "umount", "--lazy", disk)
        monkeypatch.setattr(tempfile, "tempdir", disk)
        stack.enter_context(local_cluster(slowdown=20))
        with fairfetch.Job(timeout_ms=60_000) as job:
            job.store("table", np.ones(48 * MIB, np.uint8), writable=True)
        wait_for(lambda: min(each["used_bytes"] for each in status()["servers"]) >= 48 * MIB)
        for pid in (each["pid"] for each in status()["processes"] if each["role"] == "server"):
            pause(pid)
            stack.callback(attempt, "kill", "-CONT", pid)
        Path(disk, "filler").write_bytes(bytes(shutil.disk_usage(disk).free - 32 * MIB))
        assert "make room" in attempt(FAIRFETCH, "cluster", "down").stderr
