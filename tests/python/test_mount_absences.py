"""The mount while its servers, or the reader of its output, are away."""

import concurrent.futures
import subprocess
import sys

import pytest
from harness import FAIRFETCH, attempt, kill_all, local_cluster, output, wait_for
from mounts import mounted

pytestmark = pytest.mark.timed


def test_an_append_waits_for_the_servers_that_have_the_version_before(tmp_path):
    def append():
        with open(folder / "file", "ab", 0) as file:
            file.write(b" new")

    log = tmp_path / "log"
    with local_cluster(), log.open("w") as errors, mounted(stderr=errors) as (folder, _):
        (folder / "file").write_bytes(b"old")
        (folder / "file").stat()
        for number in 0, 1:
            output(FAIRFETCH, "cluster", "stop", "server", number)
        with mounted(1, stderr=errors) as (folder, _):
            with concurrent.futures.ThreadPoolExecutor() as threads:
                appending = threads.submit(append)
                wait_for(lambda: "a program waits" in log.read_text() or appending.done())
                output(FAIRFETCH, "cluster", "up")
            appending.result()
            assert (folder / "file").read_bytes() == b"old new"


def test_a_close_succeeds_after_the_servers_have_lost_its_room():
    with local_cluster(servers=3), mounted() as (folder, _):
        (folder / "file").write_bytes(bytes(2 << 20))
        output(FAIRFETCH, "sync")
        with open(folder / "file", "r+b", 0) as file:
            file.write(b"new")
            kill_all("server")
            wait_for(lambda: attempt(FAIRFETCH, "cluster", "up").returncode == 0)
        assert (folder / "file").read_bytes()[:3] == b"new"


def test_output_that_nobody_reads_holds_up_no_program():
    lookups = "import os\nfor number in range(3000): os.path.exists(b'caf\\xe9 %d' % number)"
    with mounted(stderr=subprocess.PIPE) as (folder, process):
        with subprocess.Popen([sys.executable, "-c", lookups], cwd=folder) as program:
            try:
                assert program.wait(60) == 0
            finally:
                process.stderr.close()
