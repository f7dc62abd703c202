"""A server whose folder has gone read-only, with the last copies in it."""

import os
import shutil
import subprocess

import pytest
from harness import FAIRFETCH, attempt, local_cluster, output, wait_for
from mounts import unshared
from test_disks_after_losses import crash_servers, folder

pytestmark = pytest.mark.timed


def daemon_command(role, number, *before):
    config = os.path.join(os.environ["FAIRFETCH_DIR"], "cluster.toml")
    return [*before, FAIRFETCH, role, "--config", config, "--id", str(number)]


def read_only():
    script = 'mount --bind -o ro "$FAIRFETCH_DIR" "$FAIRFETCH_DIR" && exec "$@"'
    return unshared("--mount", "sh", "-c", script, "sh")


def test_it_starts_once_and_gives_its_files():
    before = read_only()
    with local_cluster():
        output(FAIRFETCH, "put", "last", "-", "--seal", input="data")
        output(FAIRFETCH, "sync")
        crash_servers()
        shutil.rmtree(folder(1))
        commands = daemon_command("server", 0, *before), daemon_command("server", 1)
        servers = [subprocess.Popen(each, stdout=subprocess.DEVNULL) for each in commands]
        try:
            wait_for(lambda: attempt(FAIRFETCH, "get", "last", "-").stdout == "data")
            assert "running" in attempt(*commands[0]).stderr
        finally:
            for server in servers:
                server.kill()
                server.wait()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it must write a socket or a mark")
@pytest.mark.parametrize("role", ["agent", "controller"])
def test_an_agent_or_a_controller_starts_on_a_read_only_folder(role):
    before = read_only()
    with local_cluster():
        output(FAIRFETCH, "cluster", "stop", role, 0)
        with subprocess.Popen(daemon_command(role, 0, *before)) as daemon:
            try:
                put = FAIRFETCH, "put", "new", "-"
                wait_for(lambda: daemon.poll() or not attempt(*put, input="data").returncode)
                assert daemon.poll() is None
            finally:
                daemon.kill()
