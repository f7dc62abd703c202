"""A program outside the mount's PID namespace exits in an outage."""

import pytest
from harness import kill_all, local_cluster, output
from mounts import mounted, start_agent, unshared
from test_mount_ended_writers import start_writer

pytestmark = pytest.mark.timed


def test_an_unseen_program_that_exits_in_an_outage_is_let_go_and_keeps_its_bytes():
    with local_cluster(), mounted(before=unshared("--pid", "--fork")) as (folder, process):
        writer = start_writer(folder / "file")
        kill_all("agent")
        writer.stdin.close()
        try:
            writer.wait(35)
        finally:
            start_agent(0)
            writer.wait()
            content = (folder / "file").read_bytes()
            output("fusermount3", "-uz", folder)
            process.wait()
    assert content == b"half"
