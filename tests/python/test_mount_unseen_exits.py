"""A program outside the mount's PID namespace exits in an outage."""

import pytest
from harness import kill_all, local_cluster, output
from mounts import mounted, start_agent, unshared
from test_mount_ended_writers import start_writer


@pytest.mark.xfail(strict=True, reason="the mount can't see that such a caller is exiting")
def test_it_is_let_go_as_any_other_is():
    with local_cluster(), mounted(before=unshared("--pid", "--fork")) as (folder, process):
        writer = start_writer(folder / "file")
        kill_all("agent")
        writer.stdin.close()
        try:
            writer.wait(35)
        finally:
            start_agent(0)
            writer.wait()
            output("fusermount3", "-uz", folder)
            process.wait()
