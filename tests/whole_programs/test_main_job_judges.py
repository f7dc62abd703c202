"""The main job's judges of shares and of p99, its floors for bytes, and its division of cores."""

import latency
import least_bytes
import network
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


def waits(p99, reads=20_000):
    return np.linspace(0, p99 / 0.99, reads)


@pytest.mark.parametrize(
    "on, off, word",
    [
        ([1.4, 1.4], [1, 1.1], "held"),
        ([1, 2], [1, 1.1], "broken"),
        ([1, 1], [1, 1.5], "undecided"),
        ([3, 3], [1, 1.5], "undecided"),
        ([4, 4], [1, 1.5], "broken"),
        ([1], [1], "undecided"),
    ],
)
def test_a_p99_holds_only_beside_a_steady_control(on, off, word):
    assert latency.judge(list(map(waits, on)), list(map(waits, off))).word == word


def test_a_p99_of_few_reads_is_undecided():
    assert latency.judge([waits(1, 100)] * 2, [waits(1)] * 2).word == "undecided"


def test_slow_reads_are_counted_on_both_sides():
    on, off = np.ones(1000), np.ones(1000)
    on[:7], off[:2] = 1.6, 1.6
    assert latency.judge([on], [off]).slow_reads == (7, 2)


def test_foresight_keeps_what_is_needed_soonest():
    batches, sizes = [np.array(each) for each in ([0, 1], [2], [1], [0], [2])], np.full(3, 10)
    assert least_bytes.with_foresight(batches, sizes, 0) == 60
    assert least_bytes.with_foresight(batches, sizes, 10) == 50
    assert least_bytes.with_foresight(batches, sizes, 20) == 40
    assert least_bytes.with_foresight(batches, sizes, 30) == 30


def test_a_loaders_last_batch_takes_no_room():
    batches, sizes = [np.array(each) for each in ([0, 1], [1, 2], [0, 2])], np.full(3, 10)
    assert least_bytes.with_foresight(batches, sizes, 0, keeps_last_batch=True) == 40
    assert least_bytes.with_foresight(batches, sizes, 10, keeps_last_batch=True) == 30


def test_the_hottest_rows_never_cross():
    assert least_bytes.with_hottest_kept(np.array([1, 9, 0, 5, 2]), 10, 25) == 30


def test_each_host_has_cores_of_its_own_but_the_flooders_nodes():
    parts = network.Layout(servers=4, programs=4, flooding_nodes=4).cores(range(32))
    assert list(map(len, parts)) == [1, 2, 2, 2, 2, 4, 4, 4, 4, 1, 6, 6, 6, 6]
    assert sorted(core for part in parts[:-3] for core in part) == list(range(32))
    assert parts[-4:] == [parts[-1]] * 4


@pytest.mark.parametrize("servers, cores", [(4, 31), (32, 32)])
def test_hosts_share_all_cores_if_there_are_too_few(servers, cores):
    parts = network.Layout(servers, programs=4, flooding_nodes=4).cores(range(cores))
    assert parts == [range(cores)] * (servers + 10)
