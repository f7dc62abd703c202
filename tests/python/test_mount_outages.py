"""The mount waits while it has no cluster, for as long as anybody wants its answer."""

import ctypes
import os
import signal
import subprocess
import sys
import threading

import pytest
from harness import FAIRFETCH, attempt, kill_all, local_cluster, wait_for
from mounts import mounted


@pytest.fixture
def outage(tmp_path):
    """A mount with no agent, a file that was written before, and a wait for one more waiter."""
    def await_waiter():
        wait_for(lambda: log.read_text().count("a program waits") > len(seen))
        seen.append(None)

    seen, log = [], tmp_path / "log"
    with local_cluster(), log.open("w") as errors, mounted(stderr=errors) as (folder, process):
        (folder / "old").write_bytes(b"old")
        file = open(folder / "new", "wb", 0)
        file.write(b"new")
        kill_all("agent")
        yield folder, process, file, await_waiter


def test_lookups_and_closes_wait_out_an_outage(outage):
    folder, _, file, await_waiter = outage
    found, access = [], ctypes.CDLL(None).access  # Python's own calls would repeat after EINTR.
    asker = threading.Thread(target=lambda: found.append(access(bytes(folder / "old"), os.F_OK)))
    asker.start()
    await_waiter()
    signal.signal(signal.SIGURG, lambda *_: None)
    signal.pthread_kill(asker.ident, signal.SIGURG)
    closer = threading.Thread(target=file.close)
    closer.start()
    await_waiter()
    for ending in signal.SIGINT, signal.SIGKILL:
        with subprocess.Popen([sys.executable, "-c", f"open('{folder}/old')"]) as program:
            await_waiter()
            program.send_signal(ending)
        assert program.returncode == -ending
    wait_for(lambda: attempt(FAIRFETCH, "cluster", "start", "agent", 0).returncode == 0)
    asker.join()
    closer.join()
    assert found == [0] and (folder / "new").read_bytes() == b"new"


def test_it_unmounts_while_a_program_waits(outage):
    folder, process, _, await_waiter = outage
    with subprocess.Popen(["cat", folder / "old"]) as program:
        await_waiter()
        process.terminate()
    assert (program.returncode, process.wait()) == (1, 0)
