"""Daemons whose log has stalled or whose etcd is away, as their operator sees them."""

import contextlib
import json
import os
import re
import resource
import select
import shutil
import signal
import subprocess
import tomllib
import urllib.request
from pathlib import Path

import pytest

from harness import FAIRFETCH, attempt, first, local_cluster, output, pause, wait_for
from harness import is_first_agent_stopping
from test_same_result import needs_plain_build

pytestmark = pytest.mark.timed


@contextlib.contextmanager
def running(*arguments, **options):
    with subprocess.Popen([FAIRFETCH, *arguments], **options) as process:
        try:
            yield process
        finally:
            process.kill()


def status(*options):
    return json.loads(attempt(FAIRFETCH, "status", "--json", *options).stdout or "{}")


@pytest.fixture
def full_pipe():
    reader, writer = os.pipe()
    os.set_blocking(writer, False)
    with contextlib.suppress(BlockingIOError):
        while True:
            os.write(writer, b"\n" * 4096)
    os.set_blocking(writer, True)
    yield writer
    os.close(reader)
    os.close(writer)


def test_a_server_whose_log_has_stalled_joins_saves_and_ends(full_pipe):
    with local_cluster():
        saved = Path(os.environ["FAIRFETCH_DIR"]) / "server-0.data"
        output(FAIRFETCH, "put", "data", __file__)
        output(FAIRFETCH, "cluster", "stop", "server", 0)
        with running("server", "--id=0", stdout=full_pipe, stderr=full_pipe) as server:
            wait_for(lambda: not saved.exists() and status()["balanced"])
            server.terminate()
            assert server.wait(60) == 0
            assert saved.exists()

        saved.unlink()
        saved.mkdir()
        with running("server", "--id=0", stdout=full_pipe, stderr=full_pipe) as server:
            assert server.wait(60) == 1


def test_status_gives_the_answer_of_a_controller_that_has_no_map(tmp_path):
    with local_cluster():
        for name in "cluster.toml", "secret":
            shutil.copy(Path(os.environ["FAIRFETCH_DIR"]) / name, tmp_path)
        desk = f"--config={tmp_path}/cluster.toml"
        for role in "controller", "etcd":
            output(FAIRFETCH, "cluster", "stop", role, 0)
        assert "not running" in attempt(FAIRFETCH, "status", desk).stderr
        with running("controller", "--id=0", stdout=subprocess.DEVNULL):
            wait_for(lambda: "etcd" in str(status(desk).get("problems")))
            assert "Problem: etcd" in output(FAIRFETCH, "status", desk)


@needs_plain_build  # A sanitizer opens a pipe to check the type of an exception.
def test_a_stop_says_why_a_server_with_no_descriptors_does_not_end(tmp_path):
    with local_cluster():
        output(FAIRFETCH, "put", "data", __file__)
        server = first("server")
        usual = resource.prlimit(server, resource.RLIMIT_NOFILE)
        resource.prlimit(server, resource.RLIMIT_NOFILE, (3, usual[1]))
        said = tmp_path / "said"
        with said.open("w") as log, running("cluster", "stop", "server", "0", stderr=log) as stop:
            try:
                wait_for(lambda: "Too many open files" in said.read_text())
            finally:
                resource.prlimit(server, resource.RLIMIT_NOFILE, usual)
            stop.wait(60)


def metrics_of_last_controller():
    config = tomllib.loads(Path(os.environ["FAIRFETCH_DIR"], "cluster.toml").read_text())
    with urllib.request.urlopen(f"http://{config['controller'][-1]['admin']}/metrics") as reply:
        return reply.read().decode()


def test_a_drain_is_not_ended_by_a_controller_that_has_yet_to_hear_of_it(tmp_path):
    with local_cluster("--controllers", 3, servers=3):
        behind, said = first("controller"), tmp_path / "said"
        pause(behind)
        with said.open("w") as log, running("drain", "2", stderr=log) as drain:
            wait_for(lambda: re.search(r'draining{.*server="2".*} 1', metrics_of_last_controller()))
            pause(drain.pid)
            for role, number in ("etcd", 0), ("etcd", 1), ("controller", 1), ("controller", 2):
                output(FAIRFETCH, "cluster", "stop", role, number)
            for pid in behind, drain.pid:
                os.kill(pid, signal.SIGCONT)
            wait_for(lambda: drain.poll() is not None or "etcd" in said.read_text())
            output(FAIRFETCH, "cluster", "up")
            assert drain.wait(120) == 0, said.read_text()


def test_up_forgets_killed_servers_though_their_successors_all_run():
    with local_cluster(servers=3), contextlib.ExitStack() as successors:
        output(FAIRFETCH, "put", "data", __file__, "--seal")
        output(FAIRFETCH, "sync")
        daemons = [each for each in status()["processes"] if each["role"] != "etcd"]
        for each in daemons:
            pause(each["pid"])
        for each in daemons:
            with open(os.pidfd_open(each["pid"]), "rb", buffering=0) as end:
                os.kill(each["pid"], signal.SIGKILL)
                select.select([end], [], [])
        # An `up` that was cut short would have moved them to new ports.
        config = Path(os.environ["FAIRFETCH_DIR"], "cluster.toml")
        moved = re.sub(r'(server]]\naddress = "127.0.0.)1', r"\g<1>2", config.read_text())
        config.write_text(moved)
        for each in daemons:
            command = each["role"], f"--id={each['id']}"
            successors.enter_context(running(*command, stdout=subprocess.DEVNULL))
        wait_for(lambda: any(each["awaited"] for each in status().get("servers", [])))
        wait_for(lambda: not is_first_agent_stopping())
        assert "already running" in attempt(FAIRFETCH, "cluster", "up").stderr
        assert output(FAIRFETCH, "get", "data", "-") == Path(__file__).read_text()
