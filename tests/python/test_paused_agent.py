"""What an agent serves when it is continued, or as it stops."""

import contextlib
import os
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from harness import FAIRFETCH, first, has_a_block_waiting, is_first_agent_stopping, output
from harness import pause, wait_for

import fairfetch

pytestmark = pytest.mark.timed


def test_a_continued_agent_serves_nothing_that_was_deleted_meanwhile():
    agent = first("agent")
    with fairfetch.Job() as job:
        region = job.store("doomed", np.ones(9)).region
        region.read(0)
        os.kill(agent, signal.SIGSTOP)
        try:
            output(FAIRFETCH, "region", "delete", "default/doomed")
        finally:
            threading.Timer(0.5, os.kill, (agent, signal.SIGCONT)).start()
        with pytest.raises(fairfetch.Error):
            region.read(0)


@pytest.mark.parametrize("look", "listing opening creation renaming deletion draft".split())
def test_nobody_sees_a_new_version_while_a_silent_node_may_still_open_the_old(look):
    with fairfetch.Job(node=0) as silent, fairfetch.Job(node=1) as writer:
        writer.store(f"old-{look}", np.zeros(9))
        old = silent.open(f"old-{look}")._id
        with fairfetch.Job(node=1) as reader:
            reader.store(f"third-{look}", np.zeros(9))
            refused = {
                "creation": lambda: reader.create(f"new-{look}", 1),
                "renaming": lambda: reader.rename(f"third-{look}", f"new-{look}", replace=False),
                "deletion": lambda: reader.delete(f"old-{look}"),
            }

            def is_shown():
                if look == "listing":
                    return old not in [entry.version for entry in reader.entries("old-")]
                if look == "opening":
                    with contextlib.suppress(fairfetch.Error):
                        return reader.open(f"new-{look}")._id == old
                elif f"new-{look}" in output(FAIRFETCH, "region", "list"):
                    if look == "draft":
                        return reader.create("old-draft", 1, kind="sealed") is not None
                    with pytest.raises(fairfetch.Error, match="exists|no region"):
                        refused[look]()
                    return True

            renaming = threading.Thread(target=writer.rename, args=(f"old-{look}", f"new-{look}"))
            agent, began = first("agent"), time.monotonic()
            pause(agent)
            try:
                renaming.start()
                wait_for(is_shown)
                assert time.monotonic() - began > 1.9  # A node keeps names for 2 s.
            finally:
                os.kill(agent, signal.SIGCONT)
                renaming.join()


def test_a_name_that_has_not_changed_is_shown_without_that_wait():
    def overtakes_the_change():
        name = f"moved-{time.monotonic_ns()}"
        writer.store(name, np.zeros(9))
        silent.open(name)
        pause(agent)
        try:
            with ThreadPoolExecutor(1) as pool:
                renaming = pool.submit(writer.rename, name, f"new-{name}")
                wait_for(lambda: f"new-{name}" in output(FAIRFETCH, "region", "list"))
                with pytest.raises(fairfetch.Error, match="no region"):
                    reader.open("none")
                assert not list(reader.entries("none"))
                time.sleep(0.5)
                return not renaming.done()
        finally:
            os.kill(agent, signal.SIGCONT)

    agent = first("agent")
    with fairfetch.Job() as silent, fairfetch.Job(node=1) as writer:
        with fairfetch.Job(node=1) as reader:
            wait_for(overtakes_the_change)  # A busy machine can spoil a try.


@pytest.mark.parametrize("look, crowd", [("opening", 4), ("listing", 140)])
def test_those_that_wait_for_it_hold_up_no_other_tenant(look, crowd):
    def wait_in_a_look(job, name):
        with contextlib.suppress(fairfetch.Error):
            job.open(name) if look == "opening" else list(job.entries(name))

    def overtakes_them():
        name = f"{look}-{time.monotonic_ns()}"
        writer.store(name, np.zeros(9))
        silent.open(name)
        pause(agent)
        try:
            with ThreadPoolExecutor(crowd + 1) as pool:
                pool.submit(writer.rename, name, f"new-{name}")
                time.sleep(0.2)
                looks = [pool.submit(wait_in_a_look, job, name) for job in jobs]
                time.sleep(0.3)
                with pytest.raises(fairfetch.Error, match="no region"):
                    other.open("none")
                time.sleep(0.1)
                return not any(each.done() for each in looks)
        finally:
            os.kill(agent, signal.SIGCONT)

    agent, credential = first("agent"), output(FAIRFETCH, "tenant", "add", look).split()[-1]
    with contextlib.ExitStack() as stack:
        silent = stack.enter_context(fairfetch.Job())
        other = stack.enter_context(fairfetch.Job(node=1, credential=credential))
        writer, *jobs = [
            stack.enter_context(fairfetch.Job(node=1, local_bytes=1 << 20))
            for _ in range(crowd + 1)
        ]
        wait_for(overtakes_them)  # A busy machine can spoil a try.


@pytest.mark.parametrize("writable", [False, True])
def test_a_continued_agent_serves_nothing_that_was_revoked_meanwhile(writable):
    name = f"revoked-{writable}"
    credential = output(FAIRFETCH, "tenant", "add", name).split()[-1]
    agent = first("agent")
    with fairfetch.Job() as owner, fairfetch.Job(credential=credential) as guest:
        kept = owner.store(name, np.ones(9), writable=writable)
        output(FAIRFETCH, "region", "grant", f"default/{name}", name)
        lent = guest.open(f"default/{name}")
        lent.read(0)
        os.kill(agent, signal.SIGSTOP)
        try:
            output(FAIRFETCH, "region", "revoke", f"default/{name}", name)
            time.sleep(5)
        finally:
            threading.Timer(0.5, os.kill, (agent, signal.SIGCONT)).start()
        with pytest.raises(fairfetch.Error) as refusal:
            lent.read(0)
        assert refusal.value.status.name == "DENIED"
        assert kept[0] == 1


def test_an_agent_that_waits_for_a_write_as_it_stops_still_enforces_a_revocation():
    credential = output(FAIRFETCH, "tenant", "add", "guest").split()[-1]
    job = fairfetch.Job(timeout_ms=600_000)
    job.store("lent", np.ones(9))
    output(FAIRFETCH, "region", "grant", "default/lent", "guest")
    lent = fairfetch.Job(credential=credential).open("default/lent")
    own = job.store("own", np.ones((9, 512)), writable=True)

    def write():
        with contextlib.suppress(fairfetch.Error):
            own[0] = 2

    agent, server = first("agent"), first("server")
    own[0] = 1
    pause(server)  # With one of two, writes wait.
    writer = threading.Thread(target=write)
    try:
        lent.read(0)
        writer.start()
        wait_for(lambda: has_a_block_waiting(server))
        os.kill(agent, signal.SIGTERM)
        wait_for(is_first_agent_stopping)
        output(FAIRFETCH, "region", "revoke", "default/lent", "guest")
        with pytest.raises(fairfetch.Error):
            for _ in range(300):
                lent.read(0)
                time.sleep(0.1)
    finally:
        os.kill(server, signal.SIGCONT)
        writer.join()
