"""Appends that are paused, killed or fail never show a row that nobody appended."""

import os
import signal
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from harness import FAIRFETCH, output, wait_for
from numpy.testing import assert_array_equal

import fairfetch
from fairfetch import Status
from fairfetch._tables import appends as _appends

pytestmark = pytest.mark.timed
ROWS = np.arange(1, 6001, dtype=np.int64).reshape(-1, 3)


@pytest.fixture
def job():
    with fairfetch.Job(timeout_ms=60_000) as attached:
        yield attached
        attached.delete_many([entry.name for entry in attached.regions()])


@pytest.fixture
def other():
    with fairfetch.Job(node=1, timeout_ms=60_000) as attached:
        yield attached


def before_call(region, method, number, action):
    """Runs `action` as the region's method is called for that time, counting from 1."""
    def wrapper(*arguments):
        calls.append(None)
        if len(calls) == number:
            action()
        return getattr(fairfetch.Region, method)(region, *arguments)

    calls = []
    setattr(region, method, wrapper)


def time_out():
    raise fairfetch.Error(Status.TIMEOUT, "nothing was written")


def kill_an_append(table, rows):
    """Once it has written them."""
    if (child := os.fork()) == 0:
        try:
            _appends._Append._commit = lambda *_: os.kill(os.getpid(), signal.SIGKILL)
            table.append(rows)
        finally:
            os._exit(1)
    assert os.waitpid(child, 0)[1] == signal.SIGKILL


@pytest.mark.parametrize("place", [("_scatter_before", 1), ("compare_swap", 2)])
def test_an_append_that_wakes_late_spoils_nothing_and_takes_other_rows(job, other, place):
    slow, quick = job.store("log", ROWS[:1], writable=True), other.table("log")
    given = []
    before_call(slow.region, *place, lambda: given.append(quick.append(ROWS[1:900])))
    assert slow.append(ROWS[900:1000]) == range(900, 1000) and given == [range(1, 900)]
    assert_array_equal(quick[:], ROWS[:1000])


@pytest.mark.parametrize("deaths", [1, 70])  # More claims than the header has room for.
def test_killed_appends_leave_no_rows(job, tmp_path, deaths):
    table = job.store("log", ROWS[:1], writable=True)
    for _ in range(deaths):
        kill_an_append(table, -ROWS[:20])
        assert len(table) == 1
    assert table.append(ROWS[1:5]) == range(1, 5)
    assert_array_equal(table[:], ROWS[:5])
    assert not table._appends.read()[1].claims
    output(FAIRFETCH, "get", "log", tmp_path / "log.npy")
    assert_array_equal(np.load(tmp_path / "log.npy"), ROWS[:5])
    output(FAIRFETCH, "put", "back", tmp_path / "log.npy")
    assert job.table("back").append(ROWS[5:]) == range(5, 2000)
    assert_array_equal(job.table("back")[:], ROWS)


def test_an_append_that_fails_gives_its_rows_to_a_later_one(job, other):
    def fail_once_overtaken():
        later.append(thread.submit(quick.append, ROWS[1:9]))
        wait_for(lambda: later[0].done() or len(failing._appends.read()[1].claims) == 2)
        time_out()

    failing, quick, later = job.store("log", ROWS[:1], writable=True), other.table("log"), []
    before_call(failing.region, "compare_swap", 2, fail_once_overtaken)
    with ThreadPoolExecutor(1) as thread, pytest.raises(fairfetch.Error, match="nothing was"):
        failing.append(-ROWS)
    assert later[0].result() == range(1, 9)
    assert_array_equal(failing[:], ROWS[:9])


@pytest.mark.parametrize("good_reads", range(4))
def test_an_append_that_says_timeout_has_added_nothing(job, other, monkeypatch, good_reads):
    monkeypatch.setattr(_appends, "TERMS_MS", _appends.TERMS_MS[-1:])  # A renewal reads once more.
    table = job.store("log", ROWS[:1], writable=True)
    reads = iter([table._appends._read_text] * good_reads)
    table._appends._read_text = lambda: next(reads, time_out)()
    with pytest.raises(fairfetch.Error) as raised:
        table.append(ROWS[1:])
    outcome = raised.value.status, len(other.table("log"))
    assert outcome == ((Status.WRITE_UNKNOWN, 2000) if good_reads == 3 else (Status.TIMEOUT, 1))


def test_a_copy_inherits_no_claim(job, monkeypatch):
    table = job.store("log", ROWS[:1], writable=True)
    kill_an_append(table, -ROWS)
    (saved,) = job.snapshot({"saved": table})
    monkeypatch.delattr(_appends._Append, "_wait")
    (restored,) = job.snapshot({"log": saved}, writable=True, replace=True)
    assert restored.append(ROWS[1:7]) == range(1, 7)
    assert_array_equal(restored[:], ROWS[:7])


def test_a_claim_that_release_0_3_left_holds_up_nobody(job):
    table = job.store("log", ROWS[:10], writable=True)
    header = table.region.read(0).tobytes()
    table.region.write(0, (header.rstrip() + b" # 8113:10:25:000").ljust(4095) + b"\n")
    assert job.table("log").append(ROWS[10:]) == range(10, 2000)
    assert_array_equal(table[:], ROWS)


def terms_of(table):
    return [claim.term_ms for claim in table._appends.read()[1].claims.values()]


def test_an_append_that_dies_at_once_has_asked_for_a_tenth_of_a_second(job):
    table, terms = job.store("log", ROWS[:1], writable=True), []
    before_call(table.region, "_scatter_before", 1, lambda: terms.extend(terms_of(table)))
    table.append(ROWS[1:])
    assert terms == [100]


def test_an_outage_of_any_length_only_doubles_that(job, monkeypatch):
    def outage_until(time_ns):
        clock[0] = max(clock[0], min(time_ns, end_ns))

    def scatter_before(fence_ns, *_):
        outage_until(fence_ns)
        if clock[0] < end_ns:
            time_out()
        raise KeyboardInterrupt(terms_of(table))

    table, clock, end_ns = job.store("log", ROWS[:1], writable=True), [0], 50 * 10**9
    monkeypatch.setattr(_appends, "_now_ns", lambda: clock[0])
    table.region._scatter_before = scatter_before
    table._appends.await_servers = lambda *_: outage_until(end_ns)
    with pytest.raises(KeyboardInterrupt, match=r"\[200]"):
        table.append(ROWS[1:])


def test_a_slow_link_costs_only_the_first_append_its_writes(job, monkeypatch):
    def scatter_before(fence_ns, _, piece):
        terms.extend(terms_of(table))
        clock[0] += piece.nbytes * byte_ns
        if clock[0] > fence_ns:
            time_out()

    table, clock, terms = job.store("log", ROWS[:1], writable=True), [0], []
    monkeypatch.setattr(_appends, "_now_ns", lambda: clock[0])
    table.region._scatter_before = scatter_before
    for byte_ns, rows in (10_000, ROWS), (10_000, ROWS[:1]), (10_000, ROWS), (1, ROWS), (1, ROWS):
        table.append(rows)
    assert terms == [100, 200, 400, 800] + [100, 800, 800, 100]


def test_a_pause_is_not_taken_for_a_slow_link(job, monkeypatch):
    def scatter_before(*_):
        terms.extend(terms_of(table))
        clock[0] += 3 * 10**9

    table, clock, terms = job.store("log", ROWS[:1], writable=True), [0], []
    monkeypatch.setattr(_appends, "_now_ns", lambda: clock[0])
    table.region._scatter_before = scatter_before
    for _ in range(2):
        table.append(ROWS)
    assert terms == [100, 100]


def test_an_append_ends_whole_though_its_first_terms_are_too_short(job, other, monkeypatch):
    monkeypatch.setattr(_appends, "TERMS_MS", (0, 0, 1, 2, *_appends.TERMS_MS))
    tables = [job.store("log", ROWS[:1], writable=True), other.table("log")] * 4
    with ThreadPoolExecutor(8) as threads:
        given = list(threads.map(lambda table, n: table.append(n * ROWS), tables, range(1, 9)))
    assert len(tables[0]) == 1 + 8 * len(ROWS) and (tables[0][0] == ROWS[0]).all()
    for n, ids in enumerate(given, 1):
        assert_array_equal(tables[0][ids.start:ids.stop], n * ROWS)


@pytest.mark.xfail(strict=True, raises=fairfetch.Error, reason="it waits out the dead one's term")
def test_a_killed_append_makes_no_other_wait(job, monkeypatch):
    table = job.store("log", ROWS[:1], writable=True)
    kill_an_append(table, -ROWS)
    monkeypatch.setattr(_appends._Append, "_wait", lambda _: time_out())
    assert table.append(ROWS[1:]) == range(1, 2000)


def test_a_dtype_that_nearly_fills_the_header_leaves_room_for_a_claim(job):
    rows = np.ones(15, [(f"column, number{at}", "u1") for at in range(67)])
    job.store("wide", rows, writable=True)
    for _ in range(7):
        job.table("wide").append(rows)
    assert_array_equal(job.table("wide")[:], np.tile(rows, 8))
