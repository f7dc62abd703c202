"""A conflict asks for a repeat, by ESTALE, only if no part of the change is in the file."""

import contextlib
import errno
import fcntl
import os

import pytest
from mounts import error_of


@contextlib.contextmanager
def two_writers(here):
    (here / "file").write_bytes(b"....")
    with open(here / "file", "r+b", 0) as writer, open(here / "file", "r+b", 0) as other:
        yield writer, other


def unlock(file):
    fcntl.flock(file, fcntl.LOCK_UN)


def close_duplicate(file):
    os.close(os.dup(file.fileno()))


def publish_all(file):
    os.pwrite(file.fileno(), b".", 2)
    close_duplicate(file)


def change_last_byte(folder):
    with open(folder / "file", "r+b", 0) as file:
        os.pwrite(file.fileno(), b"B", 3)


@pytest.mark.parametrize("call", [
    os.fsync, close_duplicate, unlock, lambda file: file.write(b"3"), lambda file: file.truncate(9),
])
def test_a_conflict_after_another_has_published_a_part_of_a_change_gives_eio(here, there, call):
    with two_writers(here) as (writer, other):
        fcntl.flock(writer, fcntl.LOCK_EX)
        writer.write(b"1")
        publish_all(other)
        writer.write(b"2")
        change_last_byte(there)
        assert (error_of(call, writer), error_of(writer.close)) == (errno.EIO, errno.EIO)
    assert (there / "file").read_bytes() == b"1..B"


def test_fsync_asks_only_the_writer_whose_change_is_lost_to_repeat_it(here, there):
    with two_writers(here) as (writer, other):
        writer.write(b"1")
        publish_all(other)
        other.write(b"A")
        change_last_byte(there)
        assert error_of(os.fsync, writer) == errno.EIO
        assert error_of(other.close) == errno.ESTALE
    assert (there / "file").read_bytes() == b"1..B"


@pytest.mark.parametrize("confirm", [os.fsync, unlock])
def test_a_conflict_gives_estale_again_once_the_published_part_is_confirmed(here, there, confirm):
    with two_writers(here) as (writer, other):
        fcntl.flock(writer, fcntl.LOCK_EX)
        writer.write(b"1")
        publish_all(other)
        confirm(writer)
        writer.write(b"2")
        change_last_byte(there)
        assert error_of(writer.close) == errno.ESTALE
    assert (there / "file").read_bytes() == b"1..B"


def test_a_conflict_gives_eio_if_earlier_appends_will_still_be_published(here, there):
    (here / "file").write_bytes(b"....")
    with open(here / "file", "ab", 0) as file:
        file.write(b"1")
        change_last_byte(there)
        assert error_of(file.truncate, 9) == errno.EIO
    assert (there / "file").read_bytes() == b"...B1"
