"""A snapshot waits for no writer whose call has ended, or who may write no more."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from harness import FAIRFETCH, output

import fairfetch

LONGEST_TIMEOUT_MS = 600_000  # A claim that nobody ends lasts as long.


@pytest.fixture
def job():
    with fairfetch.Job(node=1, timeout_ms=30_000) as attached:
        yield attached
        attached.delete_many([entry.name for entry in attached.regions()])


@pytest.mark.parametrize("loss", ["revoked", "reader", "removed"])
def test_a_step_that_has_lost_its_right_fails_and_holds_up_nothing(job, loss):
    table = job.store("table", np.zeros((1000, 16)), writable=True)
    credential = output(FAIRFETCH, "tenant", "add", loss).split()[-1]
    output(FAIRFETCH, "region", "grant", "default/table", loss, "--write")
    command = {
        "revoked": ["region", "revoke", "default/table"],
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
    assert raised.value.status == fairfetch.Status.WRITE_UNKNOWN and saved[0][3].all()


def test_an_agent_that_stops_ends_its_claims(job):
    def restart_agent():
        for _ in range(5):
            output(FAIRFETCH, "cluster", "stop", "agent", 0)
            output(FAIRFETCH, "cluster", "start", "agent", 0)

    table = job.store("table", np.zeros((1000, 16)), writable=True)
    with fairfetch.Job(timeout_ms=LONGEST_TIMEOUT_MS) as writer, ThreadPoolExecutor(1) as thread:
        own = writer.table("table")
        restarts = thread.submit(restart_agent)
        while not restarts.done():
            with writer.step():
                own[2] = own[3] = 1
        restarts.result()
    assert job.snapshot({"saved": table})[0][3].all()


def test_a_grantee_that_stops_in_a_step_fails_and_the_snapshot_does_not(job):
    table = job.store("table", np.zeros((1000, 16)), writable=True)
    credential = output(FAIRFETCH, "tenant", "add", "stopped").split()[-1]
    output(FAIRFETCH, "region", "grant", "default/table", "stopped", "--write")
    saved = []
    with fairfetch.Job(credential=credential, timeout_ms=LONGEST_TIMEOUT_MS) as grantee:
        theirs = grantee.table("default/table")
        with pytest.raises(fairfetch.Error) as raised, grantee.step():
            theirs[3] = 1
            saved = job.snapshot({"saved": table})
        theirs[4] = 1
    assert raised.value.status == fairfetch.Status.WRITE_UNKNOWN and saved[0][3].all()


@pytest.mark.xfail(strict=True, raises=fairfetch.Error, reason="no moment has the whole step")
def test_an_owner_that_stops_in_a_step_fails_no_snapshot(job):
    table = job.store("table", np.zeros((1000, 16)), writable=True)
    with fairfetch.Job(timeout_ms=6000) as other, job.step():
        table[3] = 1
        other.snapshot({"saved": other.table("table")})
