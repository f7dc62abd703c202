"""Locks hold among all who have a file open on one mount, whichever version they have."""

import concurrent.futures
import contextlib
import errno
import fcntl
import os
import random
import struct
import subprocess
import sys
from pathlib import Path

import pytest
from harness import attempt, wait_for
from mounts import error_of

AT_ONCE = fcntl.LOCK_EX | fcntl.LOCK_NB


@contextlib.contextmanager
def locker(path, call, *calls):
    """Another process, which has made the first call on the file. It goes on with the others."""
    lines = ["from fcntl import *", f"file = open('{path}', 'r+')", call, "print(flush=True)"]
    command = [sys.executable, "-c", "\n".join([*lines, *(calls or ["input()"])])]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        try:
            assert process.stdout.readline()
            yield process
        finally:
            process.kill()


@pytest.mark.timed
@pytest.mark.parametrize("lock", [fcntl.flock, fcntl.lockf])
def test_a_lock_holds_through_versions_and_names_until_its_owner_ends(here, there, lock):
    (here / "lock").touch()
    with locker(here / "lock", f"{lock.__name__}(file, LOCK_EX)"):
        (there / "lock").write_bytes(b"replaced")
        os.rename(here / "lock", here / "moved")
        with open(here / "moved", "ab") as writer, open(here / "moved", "rb") as reader:
            assert error_of(lock, writer, AT_ONCE) == errno.EAGAIN
            assert error_of(lock, reader, fcntl.LOCK_SH | fcntl.LOCK_NB) == errno.EAGAIN
    with open(here / "moved", "ab") as writer:
        lock(writer, AT_ONCE)


def is_locked(path):
    return attempt("flock", "-n", "-E", "7", path, "true").returncode == 7


@pytest.mark.timed
@pytest.mark.parametrize("is_rewritten", [False, True])
@pytest.mark.parametrize("moved", ["folder", "folder/lock"])
def test_a_lock_holds_through_another_nodes_renaming(here, there, moved, is_rewritten):
    (here / "folder").mkdir()
    (here / "folder/lock").touch()
    with locker(here / "folder/lock", "flock(file, LOCK_EX)"):
        if is_rewritten:
            (here / "folder/lock").write_bytes(b"owner")
        os.rename(there / moved, there / "moved")
        assert is_locked(here / "folder/lock".replace(moved, "moved"))


@pytest.mark.timed
@pytest.mark.parametrize("is_renamed_first", [False, True])
def test_a_lock_holds_when_another_node_rewrites_and_renames_its_file(
        here, there, is_renamed_first):
    (here / "lock").touch()
    with locker(here / "lock", "flock(file, LOCK_EX)"):
        if is_renamed_first:
            os.rename(there / "lock", there / "between")
        path = there / ("between" if is_renamed_first else "lock")
        for content in b"owner", b"next owner":
            path.write_bytes(content)
        os.rename(path, there / "moved")
        assert is_locked(here / "moved")


@pytest.mark.timed
def test_a_lock_does_not_hold_on_a_file_that_has_only_passed_through_its_name(here, there):
    (here / "lock").touch()
    with locker(here / "lock", "flock(file, LOCK_EX)"):
        (there / "other").touch()
        os.rename(there / "other", there / "lock")
        os.rename(there / "lock", there / "moved")
        assert not is_locked(here / "moved")


@pytest.mark.timed
def test_a_lock_holds_when_another_node_moves_its_file_over_an_open_one(here, there):
    for name in "lock", "other":
        (here / name).touch()
    with locker(here / "lock", "flock(file, LOCK_EX)"), open(here / "other", "rb"):
        os.rename(there / "lock", there / "other")
        assert is_locked(here / "other")


@pytest.mark.parametrize("lock", [fcntl.flock, fcntl.lockf])
@pytest.mark.parametrize("change", ["here", "there", "unclosed"])
def test_a_locks_holder_reads_no_version_that_was_replaced_before(here, there, lock, change):
    (here / "count").write_bytes(b"0")
    with open(here / "count", "rb", 0) as early, open(here / "count", "rb", 0) as bystander:
        with open((there if change == "there" else here) / "count", "wb", 0) as writer:
            writer.write(b"1")
            if change != "unclosed":
                writer.close()
            lock(early, fcntl.LOCK_SH)
            assert error_of(early.read, 1) == errno.ESTALE
            lock(early, fcntl.LOCK_UN)
        assert bystander.read() == b"0"


@pytest.mark.parametrize("lock", [fcntl.flock, fcntl.lockf])
def test_a_locks_holder_gets_no_old_size(here, lock):
    (here / "file").touch()
    with open(here / "file", "rb", 0) as file:
        (here / "file").write_bytes(b"new")
        lock(file, fcntl.LOCK_SH)
        assert error_of(os.fstat, file.fileno()) == errno.ESTALE
        assert error_of(file.seek, 0, os.SEEK_END) == errno.ESTALE
        assert (here / "file").stat().st_size == 3
        lock(file, fcntl.LOCK_UN)
        assert os.fstat(file.fileno()).st_size == 0


def test_a_lock_leaves_fstat_to_a_bystander_and_to_a_holder_that_has_read(here, there):
    (here / "file").write_bytes(b"old")
    with open(here / "file", "rb", 0) as file:
        fcntl.flock(file, fcntl.LOCK_SH)
        (there / "file").write_bytes(b"longer")
        assert attempt("stat", "-c", "%s", "-", stdin=file).stdout == "3\n"
    with open(here / "file", "rb", 0) as file:
        fcntl.flock(file, fcntl.LOCK_SH)
        file.read(1)
        (there / "file").write_bytes(b"new")
        assert os.fstat(file.fileno()).st_size == 6


def test_a_lock_of_a_process_guards_its_other_descriptors(here):
    (here / "count").write_bytes(b"0")
    with open(here / "count", "rb", 0) as early:
        (here / "count").write_bytes(b"1")
        with open(here / "count", "r+b") as late:
            fcntl.lockf(late, fcntl.LOCK_EX)
            assert error_of(early.read, 1) == errno.ESTALE


def test_a_locks_holder_keeps_the_version_that_it_has_begun_to_read(here, there):
    (here / "file").write_bytes(b"old")
    with open(here / "file", "rb", 0) as file:
        fcntl.flock(file, fcntl.LOCK_SH)
        assert file.read(1) == b"o"
        (there / "file").write_bytes(b"new")
        assert file.read() == b"ld"


@pytest.mark.parametrize("lock", [fcntl.flock, fcntl.lockf])
def test_an_unlocking_publishes_what_was_written_under_the_lock(here, there, lock):
    (here / "count").write_bytes(b"0")
    with open(here / "count", "r+b", 0) as writer:
        lock(writer, fcntl.LOCK_EX)
        writer.write(b"1")
        lock(writer, fcntl.LOCK_UN)
        assert (here / "count").read_bytes() == (there / "count").read_bytes() == b"1"


def test_the_flock_command_excludes_on_a_file_that_it_creates(here):
    inner = 'echo data > "$0"; flock -n -E 7 "$0" true'
    assert attempt("flock", here / "lock", "sh", "-c", inner, here / "lock").returncode == 7


def test_a_closed_files_lock_is_free_at_once(here):
    (here / "lock").touch()
    for _ in range(300):
        with open(here / "lock", "rb") as file:
            fcntl.flock(file, AT_ONCE)


def test_more_wait_for_a_lock_than_the_mount_has_threads(here):
    def count(file):
        with file:
            fcntl.flock(file, fcntl.LOCK_EX)
            (here / "count").write_text(str(int((here / "count").read_text()) + 1))

    (here / "count").write_text("0")
    with concurrent.futures.ThreadPoolExecutor(40) as threads:
        list(threads.map(count, (open(here / "count", "rb") for _ in range(40))))
    assert (here / "count").read_text() == "40"


@pytest.mark.timed
def test_one_that_waits_can_be_killed(here):
    with open(here / "lock", "wb") as file:
        fcntl.flock(file, AT_ONCE)
        with locker(here / "lock", "pass", "flock(file, LOCK_EX)") as waiter:
            wait_for(lambda: "sleeping" in Path(f"/proc/{waiter.pid}/status").read_text())
    with open(here / "lock", "rb") as file:
        fcntl.flock(file, AT_ONCE)


@pytest.mark.timed
def test_one_of_two_that_wait_for_each_other_is_told(here):
    with open(here / "lock", "wb") as file:
        fcntl.lockf(file, AT_ONCE, 1, 0)
        calls = "lockf(file, LOCK_EX, 1, 1)", "lockf(file, LOCK_EX, 1, 0)"
        with locker(here / "lock", *calls) as other:
            try:
                fcntl.lockf(file, fcntl.LOCK_EX, 1, 1)
                assert other.wait() == 1
            except OSError as error:
                assert error.errno == errno.EDEADLK


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="FUSE doesn't say that a lock is OFD")
def test_crossed_ofd_locks_wait(here):
    def lock(number, start):
        try:
            range_ = struct.pack("hhqqq", fcntl.F_WRLCK, 0, start, 1, 0)
            fcntl.fcntl(files[number], fcntl.F_OFD_SETLKW, range_)
        except OSError as error:
            return error.errno

    def unlock_all():
        for file in files:
            fcntl.fcntl(file, fcntl.F_OFD_SETLK, struct.pack("hhqqq", fcntl.F_UNLCK, 0, 0, 0, 0))

    with open(here / "lock", "ab") as first, open(here / "lock", "ab") as second:
        files = first, second
        assert lock(0, 0) is lock(1, 1) is None
        with concurrent.futures.ThreadPoolExecutor() as threads:
            waits = [threads.submit(lock, 0, 1), threads.submit(lock, 1, 0)]
            concurrent.futures.wait(waits, 20, concurrent.futures.FIRST_COMPLETED)
            while not all(each.done() for each in waits):
                unlock_all()
    assert [each.result() for each in waits] == [None, None]


def test_random_ranges_are_locked_as_on_a_local_disk(here, tmp_path):
    def outcomes(folder):
        rng, seen = random.Random(1), []
        with contextlib.ExitStack() as stack:
            files = [stack.enter_context(open(folder / "lock", "a+b")) for _ in range(3)]
            for _ in range(1000):
                kind = rng.choice([fcntl.F_RDLCK, fcntl.F_WRLCK, fcntl.F_UNLCK])
                lock = struct.pack("hhqqq", kind, 0, rng.randrange(20), rng.randrange(8), 0)
                try:
                    seen.append(fcntl.fcntl(rng.choice(files), fcntl.F_OFD_SETLK, lock))
                except BlockingIOError:
                    seen.append(None)
        return seen

    assert outcomes(here) == outcomes(tmp_path)
