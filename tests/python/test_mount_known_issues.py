"""Open bugs of the mount."""

import os

import pytest

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue")


def test_an_unlinked_file_has_no_links(here):
    with open(here / "lock", "wb") as file:
        os.unlink(here / "lock")
        assert os.fstat(file.fileno()).st_nlink == 0


def test_a_readers_fsync_saves_a_writers_bytes(here, there):
    (here / "log").write_bytes(b"a")
    with open(here / "log", "ab", 0) as writer, open(here / "log", "rb") as reader:
        writer.write(b"b")
        os.fsync(reader)
        assert (there / "log").read_bytes() == b"ab"
