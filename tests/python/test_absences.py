"""Servers that go away for a while, as their operator sees it."""

import json
import os
import re
import time
import tomllib
import urllib.error
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import fairfetch
import numpy as np
import pytest
from harness import FAIRFETCH, attempt, local_cluster, output, wait_for

pytestmark = pytest.mark.timed
SERVERS = 4
BLOCKS = 4096


def status():
    return json.loads(output(FAIRFETCH, "status", "--json"))


def config():
    return Path(os.environ["FAIRFETCH_DIR"], "cluster.toml")


def blocks_filled_on(server):
    admin = tomllib.loads(config().read_text())["server"][server]["admin"]
    with urllib.request.urlopen(f"http://{admin}/metrics") as reply:
        return int(re.search(r"(?m)^\w*fills_received_total\S* (\d+)", reply.read().decode())[1])


def test_restarting_each_server_in_turn_copies_only_what_was_written_meanwhile():
    with local_cluster(servers=SERVERS):
        output(FAIRFETCH, "cluster", "down")
        patient = re.sub(r"absence_ms = \d+", "absence_ms = 600000", config().read_text())
        config().write_text(patient)
        output(FAIRFETCH, "cluster", "up")
        with fairfetch.Job(timeout_ms=60_000) as job:
            expected = np.ones((BLOCKS, 1024), np.float32)
            table = job.store("rows", expected, writable=True)
            for server in range(SERVERS):
                wait_for(lambda: status()["balanced"])
                others = set(range(SERVERS)) - {server}
                before = sum(map(blocks_filled_on, others))
                output(FAIRFETCH, "cluster", "stop", "server", server)
                wait_for(lambda: status()["servers"][server]["rebuilds_put_off"] > 0)
                assert f"shards await server {server}" in output(FAIRFETCH, "status")
                rows = np.arange(server, BLOCKS, 128)
                table[rows] = expected[rows] = expected[rows] + 1
                output(FAIRFETCH, "cluster", "start", "server", server)
                wait_for(lambda: status()["balanced"])
                filled = sum(map(blocks_filled_on, range(SERVERS))) - before
                assert 0 < filled < BLOCKS / 20
            assert np.array_equal(table[:], expected)


def manuals_procedure(loop):
    """The manual's loop, for six servers in three racks that `fairfetch cluster` runs."""
    page = (Path(__file__).parents[2] / "docs/operate/repair.md").read_text()
    (block,) = [each for each in re.findall(r"(?s)```sh\n(.*?)```", page) if loop in each]
    return f"""
        fairfetch() {{ '{FAIRFETCH}' "$@"; }}
        servers_in() {{ echo "${{1#rack-}}" "$((${{1#rack-}} + 3))"; }}
        restart() {{
          for each in "$@"; do fairfetch cluster stop server "$each" || exit; done
          for each in "$@"; do fairfetch cluster start server "$each" || exit; done
        }}
        {block}"""


@pytest.mark.parametrize("loop", ["for id in", "for rack in"])
def test_the_manuals_rolling_restart_fails_no_call_and_loses_no_write(loop):
    with local_cluster("--racks", 3, servers=6), fairfetch.Job(timeout_ms=60_000) as job:
        expected = np.zeros((BLOCKS, 1024), np.float32)
        table = job.store("rows", expected, writable=True)
        names = {"SERVERS": "0 1 2 3 4 5", "RACKS": "rack-0 rack-1 rack-2"}
        before = server_pids()
        random = np.random.default_rng(1)
        with ThreadPoolExecutor() as pool:
            script = manuals_procedure(loop)
            restarts = pool.submit(output, "sh", "-c", script, env=os.environ | names)
            while not restarts.done():
                rows = random.choice(BLOCKS, 16, replace=False)
                table.add(rows, np.ones((16, 1024), np.float32))
                expected[rows] += 1
                assert np.array_equal(table[rows], expected[rows])
                time.sleep(0.01)
            restarts.result()
        assert len(server_pids() - before) == 6
        assert np.array_equal(table[:], expected)


def server_pids():
    return {each["pid"] for each in status()["processes"] if each["role"] == "server"}


def get(role, index, path):
    admin = tomllib.loads(config().read_text())[role][index]["admin"]
    try:
        with urllib.request.urlopen(f"http://{admin}{path}") as reply:
            return reply.status, reply.read().decode()
    except urllib.error.HTTPError as error:
        return error.code, error.read().decode()


def test_nothing_invites_a_stop_while_another_server_is_away():
    with local_cluster(servers=SERVERS):
        output(FAIRFETCH, "cluster", "down")
        patient = re.sub(r"absence_ms = \d+", "absence_ms = 600000", config().read_text())
        config().write_text(patient)
        output(FAIRFETCH, "cluster", "up")
        output(FAIRFETCH, "ok-to-stop", 2, "--wait", 60)
        assert "no copy" in attempt(FAIRFETCH, "ok-to-stop", 0, 1, 2, 3).stderr
        for words, cause in ([9], "no server 9"), (["--rack", "r"], "no rack"), ([], "name some"):
            refusal = attempt(FAIRFETCH, "ok-to-stop", *words, "--wait", 600)
            assert refusal.returncode != 0 and cause in refusal.stderr
        for path in "servers/9", "servers/x", "servers/", "rack/r":
            assert get("controller", 0, f"/ok-to-stop/{path}")[0] == 404

        for server in 0, 1:
            output(FAIRFETCH, "cluster", "stop", "server", server)
        output(FAIRFETCH, "cluster", "start", "server", 0)
        assert [get("server", 0, path)[0] for path in ("/serving", "/ready")] == [200, 503]
        refusal = attempt(FAIRFETCH, "ok-to-stop", 2)
        assert refusal.returncode != 0 and "shards are degraded" in refusal.stderr
        code, reason = get("controller", 0, "/ok-to-stop/servers/2")
        assert code == 503 and "shards are degraded" in reason

        output(FAIRFETCH, "cluster", "start", "server", 1)
        wait_for(lambda: get("server", 0, "/ready")[0] == 200)
        wait_for(lambda: get("controller", 0, "/ok-to-stop/servers/2")[0] == 200)


def test_a_server_that_has_saved_is_awaited_in_proportion_to_its_contents():
    with local_cluster(servers=SERVERS):
        with fairfetch.Job(timeout_ms=60_000) as job:
            job.store("rows", np.ones((BLOCKS, 1024), np.float32), writable=True)
        output(FAIRFETCH, "cluster", "down")
        slowed = re.sub(r"(?m)^gbps = .*", "gbps = 0.002", config().read_text())
        config().write_text(re.sub(r"absence_ms = \d+", "absence_ms = 30000", slowed))
        output(FAIRFETCH, "cluster", "up")
        wait_for(lambda: status()["balanced"])
        held_bits = 8 * status()["servers"][0]["used_bytes"]
        output(FAIRFETCH, "cluster", "stop", "server", 0)
        wait_for(lambda: status()["servers"][0]["saved_wait_seconds"] > 0)
        assert status()["servers"][0]["saved_wait_seconds"] == pytest.approx(4 * held_bits / 2e6)
        assert "s of its save" in output(FAIRFETCH, "status")


@pytest.mark.xfail(strict=True, raises=fairfetch.Error, reason="room is kept for one more loss")
def test_a_nearly_full_cluster_makes_regions_while_a_restart_outlasts_its_wait():
    with local_cluster("--capacity", "64M", servers=SERVERS):
        with fairfetch.Job(timeout_ms=10_000) as job:
            job.empty("most", status()["room_bytes"] * 9 // 10, np.uint8)
            output(FAIRFETCH, "ok-to-stop", 0, "--wait", 60)
            output(FAIRFETCH, "cluster", "stop", "server", 0)
            wait_for(lambda: not status()["servers"][0]["up"] and not status()["degraded_shards"])
            job.empty("more", 1, np.uint8)


def test_status_shows_that_all_copies_share_a_rack_while_the_other_is_down():
    with local_cluster("--racks", 2, servers=SERVERS):
        for server in 1, 3:
            output(FAIRFETCH, "cluster", "stop", "server", server)
        wait_for(lambda: (now := status())["shards_in_one_rack"] == now["shards"])
        assert "in one rack, whose loss would lose them: start servers 1, 3" in output(
            FAIRFETCH, "status")


def test_status_says_why_a_drain_waits():
    with local_cluster("--racks", 2, servers=SERVERS):
        output(FAIRFETCH, "cluster", "stop", "server", 3)
        wait_for(lambda: (now := status())["balanced"] and not now["servers"][3]["up"])
        with ThreadPoolExecutor() as pool:
            drain = pool.submit(attempt, FAIRFETCH, "drain", 1, "--together")
            try:
                wait_for(lambda: "start or forget server 3" in output(FAIRFETCH, "status"))
            finally:
                output(FAIRFETCH, "cluster", "start", "server", 3)
            assert drain.result().returncode == 0
        assert status()["shards_in_one_rack"] == 0
