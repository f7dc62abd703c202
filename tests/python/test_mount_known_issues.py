"""Open bugs of the mount."""

import os

import fairfetch
import pytest
from harness import attempt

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


def test_a_moved_folder_keeps_its_writable_table(here):
    with fairfetch.Job() as job:
        job.create(f"{here.name}/a/table", 9, "shared")
        attempt("mv", here / "a", here / "b")
        assert "shared" in [entry.kind for entry in job.entries(f"{here.name}/")]
