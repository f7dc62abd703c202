"""What others' fsync, unlink and unmounting do to a file that is open on the mount."""

import contextlib
import errno
import mmap
import os
import subprocess
import sys

import pytest
from harness import attempt, output
from mounts import mounted, needs_shared_mappings


def test_a_readers_fsync_saves_a_writers_bytes(here, there):
    (here / "log").write_bytes(b"a")
    with open(here / "log", "ab", 0) as writer, open(here / "log", "rb") as reader:
        writer.write(b"b")
        os.fsync(reader)
        assert (there / "log").read_bytes() == b"ab"


@pytest.mark.parametrize("reader_is_early", [False, True])
def test_a_bystanders_fsync_publishes_no_part_of_a_rewrite(here, there, reader_is_early):
    with contextlib.ExitStack() as stack:
        with open(here / "file", "wb", 0) as first:
            first.write(b"whole")
            early = stack.enter_context(open(here / "file", "rb"))  # It follows the writers.
        reader = early if reader_is_early else stack.enter_context(open(here / "file", "rb"))
        with open(here / "file", "wb", 0) as writer:
            writer.write(b"half")
            outcome = attempt(sys.executable, "-c", "import os; os.fsync(0)", stdin=reader)
            assert (there / "file").read_bytes() == b"whole"
            assert f"Errno {errno.EBUSY}" in outcome.stderr
            os.fsync(reader)  # The writer's own.
            assert (there / "file").read_bytes() == b"half"


def test_nor_does_a_bystanders_renaming(here, there):
    (here / "file").write_bytes(b"whole")
    with open(here / "file", "wb", 0) as writer:
        writer.write(b"half")
        output("mv", here / "file", here / "moved")
        assert (there / "moved").read_bytes() == b"whole"
        os.rename(here / "moved", here / "final")  # The writer's own.
        assert (there / "final").read_bytes() == b"half"
    assert os.listdir(there) == ["final"]


def test_but_bytes_that_were_cut_away_replace_no_file(here, there):
    (here / "file").write_bytes(b"old")
    (here / "part").write_bytes(b"leftover")
    with open(here / "part", "wb", 0) as writer:
        writer.write(b"new")
        output("mv", here / "part", here / "file")
        assert (there / "file").read_bytes() == b"new"


def test_a_stranger_to_the_writer_replaces_a_backup_with_the_whole_version(here, there):
    (here / "backup").write_bytes(b"older")
    (here / "file").write_bytes(b"whole")
    script = "file = open('file', 'wb', 0); file.write(b'half'); print(flush=True); input()"
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen([sys.executable, "-c", script], cwd=here, **pipes) as writer:
        writer.stdout.readline()
        output("mv", here / "file", here / "backup")
        assert (there / "backup").read_bytes() == b"whole"
        writer.communicate(b"\n")


def test_a_bystanders_fsync_saves_all_that_is_added_at_the_end(here, there):
    with open(here / "log", "wb", 0) as writer:
        for lines in 1, 2, 3:
            writer.write(b"line\n")
            output("sync", here / "log")
            assert (there / "log").read_bytes() == b"line\n" * lines
        os.pwrite(writer.fileno(), b"!", 14)
        assert attempt("sync", here / "log").returncode == 1
        os.fsync(writer)
        writer.write(b"line\n")
        output("sync", here / "log")
        assert (there / "log").read_bytes() == b"line\nline\nline!line\n"


def test_a_log_that_is_rotated_and_packed_keeps_its_lines(here, there):
    (here / "log").write_bytes(b"one\n")
    with open(here / "log", "ab", 0) as writer:
        writer.write(b"two\n")
        output("sh", "-c", "mv log old && gzip old", cwd=here)
    assert output("zcat", there / "old.gz") == "one\ntwo\n"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a rotated log must keep its lines")
def test_a_bystanders_renaming_publishes_no_part_of_an_append(here, there):
    (here / "file").write_bytes(b"whole")
    with open(here / "file", "ab", 0) as writer:
        writer.write(b"half")
        output("mv", here / "file", here / "moved")
        assert (there / "moved").read_bytes() == b"whole"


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


@pytest.mark.parametrize(("mode", "part"), [("ab", b"oldnew"), ("wb", b"new")])
def test_unmounting_keeps_an_unfinished_file_apart_and_fails(there, tmp_path, mode, part):
    (there / "file").write_bytes(b"old")
    log = tmp_path / "log"
    with log.open("w") as errors, mounted(stderr=errors, TMPDIR=str(tmp_path)) as (folder, process):
        file = open(folder / there.name / "file", mode, 0)
        file.write(b"new")
    with contextlib.suppress(OSError):
        file.close()
    assert (process.returncode, (there / "file").read_bytes()) == (1, b"old")
    [kept] = tmp_path.glob("fairfetch-unfinished-*")
    assert kept.read_bytes() == part
    assert f"'{there.name}/file'" in log.read_text() and str(kept) in log.read_text()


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
