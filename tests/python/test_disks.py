"""What has been synced outlives every server."""

import json
import os
from pathlib import Path

import fairfetch
import numpy as np
import pytest
from harness import FAIRFETCH, kill_all, output, wait_for
from mounts import mounted


def lose_every_server():
    def have_ended():
        processes = json.loads(output(FAIRFETCH, "status", "--json"))["processes"]
        return all(each["role"] != "server" for each in processes)

    kill_all("server")
    wait_for(have_ended)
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
