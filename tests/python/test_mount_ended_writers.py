"""Programs that end in an outage, with a file of the mount half written."""

import subprocess
import sys

import fairfetch
import pytest
from harness import kill_all, local_cluster, wait_for
from mounts import mounted, start_agent

pytestmark = pytest.mark.timed


def start_writer(path):
    """It has written a part, and exits with the file open once its input ends."""
    program = f"import os; os.write(os.open('{path}', os.O_WRONLY), b'half'); print(); input()"
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    path.write_bytes(b"old")
    writer = subprocess.Popen([sys.executable, "-uc", program], **pipes)
    writer.stdout.readline()
    return writer


def test_a_writer_that_was_killed_in_an_outage_replaces_no_later_version(tmp_path):
    """On a local disk too, the later version would have replaced its bytes."""
    with local_cluster(), mounted(TMPDIR=str(tmp_path)) as (folder, _):
        with start_writer(folder / "file") as writer:
            kill_all("agent")
            writer.kill()
        start_agent(1)
        with fairfetch.Job(node=1) as job:
            job.create("file", 9, "sealed", replace=True).seal()
        start_agent(0)
        assert (folder / "file").read_bytes() == bytes(9)
    assert [path.read_bytes() for path in tmp_path.glob("fairfetch-unfinished-*")] == [b"half"]


def test_a_program_that_waits_as_it_exits_can_be_killed(tmp_path):
    log = tmp_path / "log"
    with local_cluster(), log.open("w") as errors, mounted(stderr=errors) as (folder, _):
        writer = start_writer(folder / "file")
        kill_all("agent")
        writer.stdin.close()
        wait_for(lambda: "a program waits" in log.read_text())
        writer.kill()
        writer.wait(31)
        start_agent(0)
        assert (folder / "file").read_bytes() == b"half"
