"""Processes on two mounts change one file at once, in random ways.

Each change sets a byte of its own, or appends one. The same processes run on a local file, which
must end with the same bytes: a change may fail and be repeated, but none may be lost. After ESTALE
it is repeated at once, and after EIO only if the file lacks it.
"""

import concurrent.futures
import contextlib
import errno
import fcntl
import os
import random

import pytest

SEEDS = range(int(os.environ.get("FAIRFETCH_MOUNT_SEEDS", 4)))
PROCESSES, CHANGES = 4, 15
SLOTS = PROCESSES * CHANGES


def until_done(change, *arguments):
    while True:
        try:
            return change(*arguments)
        except OSError as error:
            if error.errno != errno.ESTALE:
                raise


def write(path, slot, flags):
    with open(os.open(path, flags), "wb", 0) as file:
        os.pwrite(file.fileno(), b"x", slot)


def write_and_sync(path, slot):
    file = open(path, "r+b", 0)
    try:
        os.pwrite(file.fileno(), b"x", slot)
        os.fsync(file)
    finally:
        with contextlib.suppress(OSError):  # The fsync has confirmed it, whatever this says.
            file.close()


def until_set(change, path, slot, *flags):
    """One write and its close have no parts to be in doubt of."""
    while True:
        try:
            return until_done(change, path, slot, *flags)
        except OSError as error:
            if error.errno != errno.EIO or change is write:
                raise
            if until_done(path.read_bytes)[slot] == ord("x"):
                return


def set_bytes(path, seed, slots):
    rng = random.Random(seed)
    for slot in slots:
        change, *rest = rng.choice([
            (write, os.O_WRONLY), (write, os.O_RDWR), (write, os.O_WRONLY | os.O_CREAT),
            (write, os.O_RDWR | os.O_SYNC), (write_and_sync,),
        ])
        until_set(change, path, slot, *rest)
        if rng.random() < 0.3:
            until_done(append, path, slot)


def append(path, number):
    with open(path, "ab", 0) as file:
        file.write(bytes([number]))


def set_and_append(path, slots):
    for slot in slots:
        until_done(write, path, slot, os.O_WRONLY)
        until_done(append, path, slot)


def set_pairs(path, firsts):
    """Tries each pair once."""
    for first in firsts:
        pair = slice(first, first + 2)
        try:
            with open(path, "r+b", 0) as file:
                os.pwrite(file.fileno(), b"x", first)
                os.pwrite(file.fileno(), b"x", first + 1)
                if first % 3 == 0:
                    os.fsync(file)
            expected = [b"xx"]
        except OSError as error:
            expected = {errno.ESTALE: [b".."], errno.EIO: [b"x.", b"xx"]}[error.errno]
        assert until_done(path.read_bytes)[pair] in expected


def increment_in_place(path, lock, unlocks):
    with open(path, "r+b", 0) as file:
        lock(file, fcntl.LOCK_EX)
        os.pwrite(file.fileno(), b"%d" % (int(file.read()) + 1), 0)
        if unlocks:
            lock(file, fcntl.LOCK_UN)


def increment_by_name(path, lock, unlocks):
    with open(path, "rb" if lock is fcntl.flock else "r+b", 0) as file:
        lock(file, fcntl.LOCK_EX)
        count = int(file.read())
        path.write_bytes(b"%d" % (count + 1))
        if unlocks:
            lock(file, fcntl.LOCK_UN)


def count(path, seed, lock):
    rng = random.Random(seed)
    for _ in range(CHANGES):
        increment = rng.choice([increment_in_place, increment_by_name])
        until_done(increment, path, lock, rng.random() < 0.5)


def run_all(calls):
    with concurrent.futures.ProcessPoolExecutor(len(calls)) as processes:
        for each in [processes.submit(*call) for call in calls]:
            each.result()


@pytest.mark.timed  # It syncs a hundred times, and on a patient cluster each takes seconds.
@pytest.mark.parametrize("seed", SEEDS)
def test_changes_on_two_mounts_add_up_as_on_a_local_disk(here, there, tmp_path, seed):
    def outcome(*folders):
        (folders[0] / "file").write_bytes(b"." * SLOTS)
        run_all([(set_bytes, folders[number % 2] / "file", f"{seed} {number}",
                  range(number, SLOTS, PROCESSES)) for number in range(PROCESSES)])
        content = (folders[1] / "file").read_bytes()
        return content[:SLOTS], sorted(content[SLOTS:])

    assert outcome(here, there) == outcome(tmp_path, tmp_path)


def test_an_append_whose_close_fails_is_not_in_the_file(here, there):
    """Many on each mount publish each other's appends, and then begin changes that conflict."""
    folders, slots = [here, there] * 8, range(128)
    (here / "file").write_bytes(b"." * len(slots))
    run_all([(set_and_append, each / "file", slots[at::len(folders)])
             for at, each in enumerate(folders)])
    content = (there / "file").read_bytes()
    assert content[:len(slots)] == b"x" * len(slots)
    assert sorted(content[len(slots):]) == list(slots)


@pytest.mark.timed  # For its syncs, as above.
def test_the_error_of_a_conflict_says_whether_a_part_is_in_the_file(here, there):
    folders, firsts = [here, there] * 8, range(0, 512, 2)
    (here / "file").write_bytes(b"." * firsts.stop)
    run_all([(set_pairs, each / "file", firsts[at::len(folders)])
             for at, each in enumerate(folders)])


@pytest.mark.parametrize("lock", [fcntl.flock, fcntl.lockf])
@pytest.mark.parametrize("seed", SEEDS)
def test_increments_under_a_lock_add_up_as_on_a_local_disk(here, tmp_path, seed, lock):
    def outcome(path):
        path.write_bytes(b"0")
        run_all([(count, path, f"{seed} {number}", lock) for number in range(PROCESSES)])
        return path.read_bytes()

    assert outcome(here / "count") == outcome(tmp_path / "count") == b"%d" % SLOTS
