"""What others' fsync, unlink and unmounting do to a file that is open on the mount."""

import contextlib
import mmap
import os

import pytest
from mounts import mounted, needs_shared_mappings


def test_a_readers_fsync_saves_a_writers_bytes(here, there):
    (here / "log").write_bytes(b"a")
    with open(here / "log", "ab", 0) as writer, open(here / "log", "rb") as reader:
        writer.write(b"b")
        os.fsync(reader)
        assert (there / "log").read_bytes() == b"ab"


def test_a_readers_fsync_follows_its_file_to_a_new_name(here, there):
    (here / "log").write_bytes(b"a")
    with open(here / "log", "ab", 0) as writer, open(here / "log", "rb") as reader:
        os.rename(here / "log", here / "old")
        with open(here / "log", "wb", 0) as other:
            other.write(b"half")
            writer.write(b"b")
            os.fsync(reader)
            assert {path.name: path.read_bytes() for path in there.iterdir()} == {"old": b"ab"}


@pytest.mark.parametrize("mode", ["wb", "rb"])
@pytest.mark.parametrize("is_rewritten", [False, True])
@pytest.mark.parametrize("is_replaced", [False, True])
def test_an_unlinked_file_has_no_links(here, mode, is_rewritten, is_replaced):
    lock, other = here / "lock", here / "other"
    lock.touch()
    other.touch()
    with open(lock, mode) as file:
        if is_rewritten:
            lock.write_bytes(b"a")
        assert os.fstat(file.fileno()).st_nlink == 1
        other.replace(lock) if is_replaced else lock.unlink()
        lock.touch()
        assert (os.fstat(file.fileno()).st_nlink, lock.stat().st_nlink) == (0, 1)


def test_a_file_that_another_node_has_renamed_keeps_its_link(here, there):
    (here / "log").touch()
    with open(here / "log", "rb") as file:
        os.rename(there / "log", there / "old")
        (here / "log").touch()
        (here / "log").unlink()
        assert (here / "old").stat().st_nlink == os.fstat(file.fileno()).st_nlink == 1


@pytest.mark.parametrize(("mode", "status", "content"), [("ab", 0, b"oldnew"), ("wb", 1, b"old")])
def test_unmounting_keeps_what_was_written_or_fails(there, tmp_path, mode, status, content):
    (there / "file").write_bytes(b"old")
    with (tmp_path / "log").open("w") as errors, mounted(stderr=errors) as (folder, process):
        file = open(folder / there.name / "file", mode, 0)
        file.write(b"new")
    with contextlib.suppress(OSError):
        file.close()
    assert (process.returncode, (there / "file").read_bytes()) == (status, content)
    assert (f"'{there.name}/file'" in (tmp_path / "log").read_text()) == bool(status)


@needs_shared_mappings
@pytest.mark.parametrize("changes", [False, True])
def test_unmounting_fails_if_a_mapping_has_changes(there, changes):
    (there / "file").write_bytes(b"old")
    with mounted() as (folder, process):
        with open(folder / there.name / "file", "r+b") as file:
            mapping = mmap.mmap(file.fileno(), 0)
        assert mapping[:] == b"old"
        if changes:
            mapping[:] = b"new"
    mapping.close()
    assert (process.returncode, (there / "file").read_bytes()) == (int(changes), b"old")
