"""A snapshot waits for no writer whose call has ended, or who may write no more."""

import contextlib
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from harness import FAIRFETCH, output

import fairfetch

pytestmark = pytest.mark.timed
LONGEST_TIMEOUT_MS = 600_000  # A claim that nobody ends lasts as long.


@pytest.fixture
def job():
    with fairfetch.Job(node=1, timeout_ms=30_000) as attached:
        yield attached
        attached.delete_many([entry.name for entry in attached.regions()])


@pytest.mark.parametrize("loss", ["revoked", "reader", "removed", "restarted"])
def test_a_step_that_has_lost_its_right_fails_and_holds_up_nothing(job, loss):
    table = job.store("table", np.zeros((1000, 16)), writable=True)
    credential = output(FAIRFETCH, "tenant", "add", loss).split()[-1]
    output(FAIRFETCH, "region", "grant", "default/table", loss, "--write")
    command = {
        "revoked": ["region", "revoke", "default/table"],
        "restarted": ["region", "revoke", "default/table"],
        "reader": ["region", "grant", "default/table"],
        "removed": ["tenant", "remove"],
    }[loss]
    saved = []
    with fairfetch.Job(credential=credential, timeout_ms=LONGEST_TIMEOUT_MS) as grantee:
        theirs = grantee.table("default/table")
        with pytest.raises(fairfetch.Error) as raised, grantee.step():
            theirs[3] = 1
            output(FAIRFETCH, *command, loss)
            saved = job.snapshot({"saved": table})
            if loss == "restarted":
                restart_agent()
    assert raised.value.status == fairfetch.Status.WRITE_UNKNOWN and saved[0][3].all()


def test_an_agent_that_stops_ends_its_claims(job):
    table = job.store("table", np.zeros((1000, 16)), writable=True)
    with fairfetch.Job(timeout_ms=LONGEST_TIMEOUT_MS) as writer, ThreadPoolExecutor(1) as thread:
        own = writer.table("table")
        restarts = thread.submit(lambda: [restart_agent() for _ in range(5)])
        while not restarts.done():
            with writer.step():
                own[2] = own[3] = 1
        restarts.result()
    assert job.snapshot({"saved": table})[0][3].all()


def restart_agent():
    output(FAIRFETCH, "cluster", "stop", "agent", 0)
    output(FAIRFETCH, "cluster", "start", "agent", 0)


def test_a_step_that_goes_on_with_the_next_agent_keeps_its_claim():
    writer, keeper = fairfetch.Job(timeout_ms=LONGEST_TIMEOUT_MS), fairfetch.Job(node=1)
    with writer, keeper, ThreadPoolExecutor(1) as thread:
        own = writer.store("halves", np.zeros(2), writable=True)
        with writer.step():
            own[0] = 1
            saved = thread.submit(keeper.snapshot, {"saved": keeper.table("halves")})
            restart_agent()
            own[1] = 1
        assert saved.exception() or saved.result()[0][:].all()


def test_a_snapshot_fails_no_grantees_step(job):
    table = job.store("table", np.zeros((1000, 16)), writable=True)
    credential = output(FAIRFETCH, "tenant", "add", "stopped").split()[-1]
    output(FAIRFETCH, "region", "grant", "default/table", "stopped", "--write")
    grantee = fairfetch.Job(credential=credential, timeout_ms=LONGEST_TIMEOUT_MS)
    with grantee, fairfetch.Job(timeout_ms=6000) as keeper, grantee.step():
        theirs = grantee.table("default/table")
        theirs[3] = 1
        with contextlib.suppress(fairfetch.Error):
            keeper.snapshot({"early": keeper.table("table")})
        theirs[4] = 1
    assert job.snapshot({"saved": table})[0][3:5].all()


@pytest.mark.xfail(strict=True, raises=fairfetch.Error, reason="no moment has the whole step")
def test_a_grantee_that_stops_in_a_step_fails_no_snapshot(job):
    job.store("table", np.zeros((1000, 16)), writable=True)
    credential = output(FAIRFETCH, "tenant", "add", "slow").split()[-1]
    output(FAIRFETCH, "region", "grant", "default/table", "slow", "--write")
    grantee, hasty = fairfetch.Job(credential=credential), fairfetch.Job(timeout_ms=1000)
    with grantee, hasty:
        step = grantee.step()
        step.__enter__()  # It ends with its job.
        grantee.table("default/table")[3] = 1
        hasty.snapshot({"saved": hasty.table("table")})


@pytest.mark.xfail(strict=True, raises=fairfetch.Error, reason="no moment has the whole step")
def test_an_owner_that_stops_in_a_step_fails_no_snapshot(job):
    table = job.store("table", np.zeros((1000, 16)), writable=True)
    with fairfetch.Job(timeout_ms=6000) as other, job.step():
        table[3] = 1
        other.snapshot({"saved": other.table("table")})


def test_a_step_outlasts_its_timeout_though_it_has_closed_its_table():
    with fairfetch.Job(timeout_ms=5000) as writer:
        writer.empty("closed", 2, "i8").region.close()
        with writer.step():
            with contextlib.closing(writer.open("closed")) as region:
                fairfetch.Table(region)[0] = 1
            time.sleep(10)  # A claim that is not renewed lasts for the timeout and two leases.
            writer.table("closed")[1] = 1


def test_a_region_may_grow_all_the_while_that_it_waits_for_a_step():
    def append():
        log.grow(log.size_bytes + 8)
        log.scatter(log.size_bytes - 8, np.ones(1))

    def step():
        with writer.step():
            weights[0] = 1
            has_begun.set()
            time.sleep(0.5)  # So it outlasts the longest round.

    def repeat(act):
        while not is_saved.is_set():
            act()

    has_begun, is_saved = threading.Event(), threading.Event()
    writer, keeper = fairfetch.Job(timeout_ms=60_000), fairfetch.Job(node=1, timeout_ms=20_000)
    with writer, keeper, ThreadPoolExecutor(2) as threads:
        weights, log = writer.empty("weights", 1, "f8"), writer.create("growing", 8)
        sources = keeper.table("weights"), keeper.table("growing", "f8")
        ends = threads.map(repeat, (append, step))
        try:
            assert has_begun.wait(60)
            for number in range(10):  # One might fall between two steps by chance.
                keeper.snapshot(dict(zip((f"{number}/weights", f"{number}/log"), sources)))
                assert keeper.table(f"{number}/log", "f8")[1:-1].all()
        finally:
            is_saved.set()
        list(ends)
