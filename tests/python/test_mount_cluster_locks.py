"""Locks hold between mounts."""

import concurrent.futures
import contextlib
import errno
import fcntl
import os
import signal
import struct
import subprocess
import sys
from pathlib import Path

import fairfetch
import pytest
from harness import FAIRFETCH, output, pause, wait_for
from mounts import error_of, mounted

AT_ONCE = fcntl.LOCK_EX | fcntl.LOCK_NB
SHARED_AT_ONCE = fcntl.LOCK_SH | fcntl.LOCK_NB
both_kinds = pytest.mark.parametrize("lock", [fcntl.flock, fcntl.lockf])


def is_granted(lock, file, operation=AT_ONCE):
    with contextlib.suppress(BlockingIOError):
        lock(file, operation)
        return True
    return False


@both_kinds
@pytest.mark.parametrize("mode", ["a+b", "w+b"])
@pytest.mark.parametrize("is_new", [False, True])
def test_an_exclusive_lock_keeps_another_node_out_until_it_ends(here, there, lock, mode, is_new):
    if not is_new:
        (here / "file").touch()
    with open(here / "file", mode, 0) as first, open(there / "file", "a+b", 0) as second:
        lock(first, AT_ONCE)
        first.write(b"owner")
        assert not is_granted(lock, second) and not is_granted(lock, second, SHARED_AT_ONCE)
        lock(first, fcntl.LOCK_UN)
        lock(second, AT_ONCE)
        assert not is_granted(lock, first)
    assert (there / "file").read_bytes() == b"owner"


@both_kinds
def test_shared_locks_keep_out_only_an_exclusive_one(here, there, lock):
    (here / "file").touch()
    with open(here / "file", "r+b") as first, open(there / "file", "r+b") as second:
        lock(first, AT_ONCE)
        lock(first, SHARED_AT_ONCE)
        lock(second, SHARED_AT_ONCE)
        assert not is_granted(lock, second)
        first.close()
        lock(second, fcntl.LOCK_EX)


def test_a_lock_follows_its_file_and_can_be_asked_about(here, there):
    def type_of_obstacle(file):
        question = struct.pack("hhqqq", fcntl.F_RDLCK, 0, 0, 0, 0)
        return struct.unpack("hhqqq", fcntl.fcntl(file, fcntl.F_GETLK, question))[0]

    with open(here / "first", "wb") as holder:
        fcntl.lockf(holder, AT_ONCE)
        os.rename(here / "first", here / "file")
        (there / "file").write_bytes(b"another version")
        os.rename(there / "file", there / "moved")
        with open(there / "moved", "r+b") as file:
            assert type_of_obstacle(file) == fcntl.F_WRLCK and not is_granted(fcntl.lockf, file)
            fcntl.flock(file, AT_ONCE)  # The two kinds ignore each other.


def test_a_lock_on_a_new_file_publishes_nothing_and_holds_for_its_name(here, there):
    with open(here / "file", "ab", 0) as holder:
        fcntl.flock(holder, AT_ONCE)
        assert os.listdir(there) == []
        (there / "file").write_bytes(b"another version")
        with open(there / "file", "rb") as file:
            assert not is_granted(fcntl.flock, file, SHARED_AT_ONCE)


def test_a_new_file_cannot_be_locked_while_another_node_has_locked_one_of_its_name(here, there):
    with open(here / "file", "ab") as late:
        (there / "file").touch()
        with open(there / "file", "rb") as holder:
            fcntl.flock(holder, SHARED_AT_ONCE)
            assert not is_granted(fcntl.flock, late)


def test_a_new_files_lock_is_free_for_another_node_as_soon_as_it_ends(here, there):
    with open(here / "file", "ab") as first, open(there / "file", "ab") as second:
        for file in [first, second] * 100:
            fcntl.flock(file, AT_ONCE)
            fcntl.flock(file, fcntl.LOCK_UN)


@both_kinds
@pytest.mark.parametrize("closes", [False, True])
def test_the_next_holder_gets_what_was_written_through_another_handle(here, there, lock, closes):
    (here / "file").write_bytes(b"1")
    with open(here / "file", "r+b") as guard, open(here / "file", "ab", 0) as log:
        lock(guard, AT_ONCE)
        log.write(b"2")
        guard.close() if closes else lock(guard, fcntl.LOCK_UN)
        with open(there / "file", "rb") as file:
            lock(file, fcntl.LOCK_SH)
            assert (there / "file").read_bytes() == b"12"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="FUSE passes on no folder's lock")
def test_a_folders_lock_keeps_another_node_out(here, there):
    with contextlib.ExitStack() as stack:
        first, second = (os.open(folder, os.O_RDONLY) for folder in (here, there))
        for descriptor in first, second:
            stack.callback(os.close, descriptor)
        fcntl.flock(first, AT_ONCE)
        assert not is_granted(fcntl.flock, second)


@both_kinds
def test_weakening_a_lock_publishes_what_was_written_under_it(here, there, lock):
    (here / "file").write_bytes(b"1")
    with open(here / "file", "r+b", 0) as file:
        lock(file, AT_ONCE)
        file.write(b"2")
        lock(file, SHARED_AT_ONCE)
        assert (there / "file").read_bytes() == b"2"


def test_emptying_an_empty_lock_file_outdates_no_other_opening(here, there):
    (here / "lock").touch()
    with open(here / "lock", "r+b", 0) as first, open(there / "lock", "r+b", 0) as second:
        for file in first, second:
            fcntl.flock(file, AT_ONCE)
            file.truncate(0)
            fcntl.flock(file, fcntl.LOCK_UN)


def test_a_new_files_lock_follows_its_folder(here, there):
    (here / "staging").mkdir()
    with open(here / "staging/lock", "ab") as holder:
        fcntl.flock(holder, AT_ONCE)
        os.rename(here / "staging", here / "run")
        with open(there / "run/lock", "ab") as file:
            assert not is_granted(fcntl.flock, file)


def test_locks_leave_no_name_behind_and_show_none(here, tmp_path):
    with fairfetch.Job() as job:
        with open(here / "file", "wb") as file:
            fcntl.flock(file, AT_ONCE)
            assert list(job.entries(".fairfetch-locks/"))
            assert ".fairfetch-locks" not in os.listdir(here.parent)
            (here / "other").touch()
            output(FAIRFETCH, "get", "/", tmp_path)
            assert ".fairfetch-locks" not in os.listdir(tmp_path)
        wait_for(lambda: not list(job.entries(".fairfetch-locks/")))


def add_under_a_lock(folder, lock):
    for _ in range(10):
        with open(folder / "lock", "ab") as file:
            lock(file, fcntl.LOCK_EX)
            (folder / "count").write_text(str(int((folder / "count").read_text()) + 1))


@both_kinds
def test_increments_on_two_nodes_add_up(here, there, lock):
    (here / "count").write_text("0")
    with concurrent.futures.ProcessPoolExecutor(4) as processes:
        list(processes.map(add_under_a_lock, [here, there] * 2, [lock] * 4))
    assert (here / "count").read_text() == "40"


def test_two_nodes_that_both_upgrade_a_flock_take_turns(here, there):
    def upgrade(file):
        with file:
            fcntl.flock(file, fcntl.LOCK_EX)

    (here / "file").touch()
    files = [open(folder / "file", "rb") for folder in (here, there)]
    for file in files:
        fcntl.flock(file, SHARED_AT_ONCE)
    with concurrent.futures.ThreadPoolExecutor() as threads:
        list(threads.map(upgrade, files))


@pytest.mark.timed
def test_one_that_waits_for_another_node_can_be_killed(here, there):
    with open(here / "file", "wb") as holder:
        fcntl.flock(holder, AT_ONCE)
        program = "import fcntl; print(flush=True); fcntl.flock(0, fcntl.LOCK_EX)"
        with open(there / "file", "ab") as file:
            command = [sys.executable, "-c", program]
            with subprocess.Popen(command, stdin=file, stdout=subprocess.PIPE) as waiter:
                waiter.stdout.readline()
                wait_for(lambda: "sleeping" in Path(f"/proc/{waiter.pid}/status").read_text())
                waiter.kill()


@pytest.mark.timed
def test_a_stopped_mount_loses_its_lock_and_then_publishes_nothing_and_a_live_one_keeps_it(
        here, there, tmp_path):
    (there / "file").write_bytes(b"old")
    with mounted(TMPDIR=str(tmp_path)) as (root, process), open(here / "kept", "wb") as kept:
        fcntl.flock(kept, AT_ONCE)
        holder = open(root / there.name / "file", "wb", 0)
        fcntl.flock(holder, AT_ONCE)
        holder.write(b"late")
        pause(process.pid)
        try:
            with open(there / "file", "rb") as file:
                fcntl.flock(file, fcntl.LOCK_EX)
                (there / "file").write_bytes(b"new")
        finally:
            os.kill(process.pid, signal.SIGCONT)
        assert error_of(holder.write, b"r") == error_of(holder.close) == errno.EIO
        with open(there / "kept", "ab") as file:
            assert not is_granted(fcntl.flock, file)
    assert (there / "file").read_bytes() == b"new"
    assert [path.read_bytes() for path in tmp_path.glob("fairfetch-unfinished-*")] == [b"late"]


def test_a_tenant_that_is_over_its_quota_can_lock_a_file():
    credential = output(FAIRFETCH, "tenant", "add", "over").split()[-1]
    with mounted(FAIRFETCH_CREDENTIAL=credential) as (folder, _):
        (folder / "file").write_bytes(bytes(1 << 20))
        output(FAIRFETCH, "tenant", "set", "over", "--quota=64K")
        with open(folder / "file", "rb") as file:
            fcntl.flock(file, SHARED_AT_ONCE)
