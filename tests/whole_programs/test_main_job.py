"""The main job's judge of shares, and the job itself at a scale that says nothing about speed."""

import json
import subprocess
import sys

import main
import numpy as np
import pytest
import shares

SAMPLES = 601
TIMES = np.arange(SAMPLES) * 5_000_000


def log_of(blocks):
    """Takes the blocks that come in each 5 ms, on each of two links."""
    return np.column_stack([TIMES, np.cumsum(np.broadcast_to(blocks, (SAMPLES, 2)), 0)])


def judge(light, heavy):
    return shares.judge([light, heavy], (1, 2), TIMES[0], TIMES[-1])


def test_a_tenants_processes_count_together():
    found = judge([log_of(10)], [log_of(5), log_of(15)])
    assert found == (pytest.approx(0), 400, 0, 0)


def test_sees_half_a_second_without_a_share_on_one_link():
    blocks = np.full((SAMPLES, 2), 10)
    blocks[200:300] = 0, 20  # The other link makes up for it.
    found = judge([log_of(blocks)], [log_of(20)])
    assert found.worst_error == pytest.approx(0.4)
    assert 0 < found.broken_windows < found.judged_windows


def test_windows_with_few_blocks_are_counted_and_not_judged():
    assert judge([log_of(0)], [log_of(0.25)]) == (0, 0, 0, 400)


def test_every_store_is_reached_through_the_token_buckets(tmp_path):
    if subprocess.run(["unshare", "--net", "--mount", "true"]).returncode != 0:
        pytest.skip("it takes root to make network namespaces")
    options = "--programs serving --scale 0.002 --runs 1 --servers 2 --flooding-nodes 1 --gbps 1"
    words = [sys.executable, main.__file__, "--main-job", *options.split()]
    subprocess.run([*words, "--json", tmp_path / "figures"], check=True)
    cases = json.loads((tmp_path / "figures").read_text())["gbps"]["1.0"]
    assert len(cases) == 6
    for name, [outcome] in cases.items():
        assert outcome["traffic"]["serving"]["received_bytes"] > 1 << 20, name
    assert cases["prefetching off"][0]["flood_gbps"] == 0
