"""A crowd's transfers take turns, since together they would all miss their deadlines."""

import concurrent.futures
import json
import os
import signal

import pytest
from harness import FAIRFETCH, local_cluster, output, pause, wait_for
from mounts import mounted

pytestmark = pytest.mark.timed
MIB = 1 << 20


def test_a_read_that_waits_behind_many_others_does_not_time_out_with_them():
    """Paused servers stand for a link that is full."""
    with local_cluster(), mounted(local="1M") as (folder, _):
        (folder / "file").write_bytes(bytes(MIB))
        processes = json.loads(output(FAIRFETCH, "status", "--json"))["processes"]
        servers = [process["pid"] for process in processes if process["role"] == "server"]
        with open(folder / "file") as file, concurrent.futures.ThreadPoolExecutor(200) as threads:
            try:
                for server in servers:
                    pause(server)
                reads = [threads.submit(os.pread, file.fileno(), MIB, 0) for _ in range(200)]
                for count in 1, 33:  # The last of those has had the second turn.
                    wait_for(lambda: sum(read.done() for read in reads) >= count)
                concurrent.futures.wait(reads, 2)
            finally:
                for server in servers:
                    os.kill(server, signal.SIGCONT)
        assert {read.result() for read in reads if not read.exception()} == {bytes(MIB)}
