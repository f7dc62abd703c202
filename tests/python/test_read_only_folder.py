"""A server whose folder has gone read-only, with the last copies in it."""

import os
import shutil
import subprocess

import pytest
from harness import FAIRFETCH, attempt, local_cluster, output, wait_for
from mounts import unshared
from test_disks_after_losses import crash_servers, folder

pytestmark = pytest.mark.timed


def server_command(number, *before):
    config = os.path.join(os.environ["FAIRFETCH_DIR"], "cluster.toml")
    return [*before, FAIRFETCH, "server", "--config", config, "--id", str(number)]


def test_it_starts_once_and_gives_its_files():
    script = 'mount --bind -o ro "$FAIRFETCH_DIR" "$FAIRFETCH_DIR" && exec "$@"'
    read_only = unshared("--mount", "sh", "-c", script, "sh")
    with local_cluster():
        output(FAIRFETCH, "put", "last", "-", "--seal", input="data")
        output(FAIRFETCH, "sync")
        crash_servers()
        shutil.rmtree(folder(1))
        commands = server_command(0, *read_only), server_command(1)
        servers = [subprocess.Popen(each, stdout=subprocess.DEVNULL) for each in commands]
        try:
            wait_for(lambda: attempt(FAIRFETCH, "get", "last", "-").stdout == "data")
            assert "running" in attempt(*commands[0]).stderr
        finally:
            for server in servers:
                server.kill()
                server.wait()
