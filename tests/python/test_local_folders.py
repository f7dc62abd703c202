"""`fairfetch cluster` in folders that were copied or prepared, and after stops cut short."""

import json
import os
import signal
import subprocess
import sys
import time
from pathlib import Path
from subprocess import PIPE

import pytest
from harness import FAIRFETCH, attempt, first, has_a_block_waiting, is_first_agent_stopping
from harness import local_cluster, output, pause, wait_for

pytestmark = pytest.mark.timed


@pytest.fixture
def folder():
    with local_cluster():
        output(FAIRFETCH, "put", "word", "-", input="word")
        yield Path(os.environ["FAIRFETCH_DIR"])


@pytest.fixture
def in_copy(tmp_path):
    def run(*words):
        environment = {**os.environ, "FAIRFETCH_DIR": str(tmp_path / "copy")}
        return attempt("timeout", 60, FAIRFETCH, *words, env=environment)

    yield run
    run("cluster", "down", "--erase")


def test_a_copy_leaves_the_original_alone(folder, tmp_path, in_copy):
    output(FAIRFETCH, "cluster", "down")
    output("cp", "-a", folder, tmp_path / "copy")
    output(FAIRFETCH, "cluster", "up")
    output("cp", folder / "cluster.toml", tmp_path / "copy")  # With the ports that are in use.
    for line in ("region delete word", "cluster start etcd 0", "cluster start server 0",
                 "cluster start server 2", "controller --id 0", "agent --id 0"):
        assert "is a copy of" in in_copy(*line.split()).stderr
    for line in "cluster up", "region delete word", "cluster down --erase":
        assert in_copy(*line.split()).returncode == 0
    assert output(FAIRFETCH, "get", "word", "-") == "word"


def test_a_copy_of_a_link_to_etcd_is_refused(folder, tmp_path, in_copy):
    output(FAIRFETCH, "cluster", "down")
    output("mv", folder / "etcd", tmp_path / "disk")
    (folder / "etcd").symlink_to(tmp_path / "disk")
    output("cp", "-a", folder, tmp_path / "copy")
    for line in "cluster down --erase", "cluster up":
        assert "is shared with" in in_copy(*line.split()).stderr
    output(FAIRFETCH, "cluster", "up")
    assert output(FAIRFETCH, "get", "word", "-") == "word"


def test_a_moved_folder_starts_only_as_a_whole(folder, tmp_path, in_copy):
    output(FAIRFETCH, "cluster", "down")
    output("mv", folder, tmp_path / "copy")
    folder.mkdir()
    assert "has been moved" in in_copy("cluster", "start", "etcd", 0).stderr
    assert in_copy("cluster", "up").returncode == 0
    assert in_copy("get", "word", "-").stdout == "word"


def test_a_stopped_clusters_commands_leave_its_ports_next_user_alone(folder, tmp_path, in_copy):
    output(FAIRFETCH, "cluster", "down")
    output("cp", "-a", folder, tmp_path / "copy")
    assert in_copy("cluster", "up").returncode == 0
    same_ports = (tmp_path / "copy/cluster.toml").read_text()
    (folder / "cluster.toml").write_text(same_ports.replace(str(tmp_path / "copy"), str(folder)))
    assert "is stopped" in attempt(FAIRFETCH, "region", "delete", "word").stderr
    assert in_copy("get", "word", "-").stdout == "word"


def test_a_new_cluster_gets_its_tenant_though_etcds_folder_exists(tmp_path, in_copy):
    (tmp_path / "copy/etcd").mkdir(parents=True)
    assert in_copy("cluster", "up", "--servers", 1, "--slowdown", 4).returncode == 0
    assert "default" in in_copy("tenant", "list").stdout


def test_up_starts_an_agent_that_was_stopping(folder):
    write = (
        "import fairfetch, sys; region = fairfetch.Job().open('word')\n"
        "while True: region.write([0], b'word'.ljust(4096, b'\\0')); print(flush=True); input()"
    )
    agent, server = first("agent"), first("server")
    with subprocess.Popen([sys.executable, "-c", write], 0, stdin=PIPE, stdout=PIPE) as writer:
        try:
            assert writer.stdout.readline()
            pause(server)
            writer.stdin.write(b"\n")
            # The agent stops only once the write that is held up has ended.
            wait_for(lambda: has_a_block_waiting(server))
            os.kill(agent, signal.SIGTERM)
            wait_for(is_first_agent_stopping)
            up = subprocess.Popen([FAIRFETCH, "cluster", "up"])
            time.sleep(2)
        finally:
            os.kill(server, signal.SIGCONT)
            writer.kill()
    assert up.wait() == 0
    assert output(FAIRFETCH, "get", "word", "-") == "word"


def test_a_put_that_a_restore_has_partly_undone_fails(folder, tmp_path):
    for letter in "ab":
        (tmp_path / letter).write_text(letter * (64 << 20))
    output(FAIRFETCH, "put", "large", tmp_path / "a")
    output(FAIRFETCH, "cluster", "down")
    output("cp", "-a", folder, tmp_path / "backup")
    output(FAIRFETCH, "cluster", "up", "--link-gbps", 0.02)

    def has_written_some():
        servers = json.loads(output(FAIRFETCH, "status", "--json"))["servers"]
        return any(each["used_bytes"] > 65 << 20 for each in servers)

    with subprocess.Popen([FAIRFETCH, "put", "large", tmp_path / "b"]) as put:
        try:
            wait_for(has_written_some)
            put.send_signal(signal.SIGSTOP)
            output(FAIRFETCH, "cluster", "down")
            output("rm", "-r", folder)
            output("mv", tmp_path / "backup", folder)
            output(FAIRFETCH, "cluster", "up")
        finally:
            put.send_signal(signal.SIGCONT)
    assert put.returncode == 1


def test_up_waits_for_a_shard_that_takes_minutes_to_copy(folder, tmp_path):
    config = (folder / "cluster.toml").read_text()
    output(FAIRFETCH, "cluster", "down", "--erase")
    (folder / "cluster.toml").write_text("shards = 1\n" + config)
    output(FAIRFETCH, "secret", folder / "secret")
    output(FAIRFETCH, "cluster", "up")
    (tmp_path / "file").write_bytes(os.urandom(12 << 20))
    output(FAIRFETCH, "put", "large", tmp_path / "file")
    output(FAIRFETCH, "cluster", "down")
    (folder / "server-1.data").unlink()
    output(FAIRFETCH, "cluster", "up", "--link-gbps", 0.001)
