"""Daemons whose log has stalled or whose etcd is away, as their operator sees them."""

import contextlib
import json
import os
import shutil
import subprocess
from pathlib import Path

import pytest

from harness import FAIRFETCH, attempt, local_cluster, output, wait_for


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
