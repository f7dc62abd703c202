"""What others' fsync, unlink and unmounting do to a file that is open on the mount."""

import contextlib
import errno
import os
import subprocess
import sys
from pathlib import Path

import pytest
from harness import attempt, output
from mounts import contents, error_of, mounted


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
            early = stack.enter_context(open(here / "file", "rb"))  # It follows that writer.
        reader = early if reader_is_early else stack.enter_context(open(here / "file", "rb"))
        with open(here / "file", "wb", 0) as writer:
            writer.write(b"half")
            outcome = attempt(sys.executable, "-c", "import os; os.fsync(0)", stdin=reader)
            assert (there / "file").read_bytes() == b"whole"
            assert f"Errno {errno.EBUSY}" in outcome.stderr
            os.fsync(reader)  # The writer's own.
            assert (there / "file").read_bytes() == b"half"


@pytest.mark.parametrize("before", [b"whole", b""])
@pytest.mark.parametrize("target", ["free", "taken"])
def test_a_bystander_cannot_rename_a_file_that_is_being_rewritten(here, there, before, target):
    (here / "taken").write_bytes(b"older")
    (here / "file").write_bytes(before)
    whole = contents(there)
    with open(here / "file", "wb", 0) as writer:
        writer.write(b"half")
        assert "busy" in attempt("mv", here / "file", here / target).stderr
        assert contents(there) == whole
        os.rename(here / "file", here / target)  # The writer's own.
        assert (there / target).read_bytes() == b"half"
    assert not (there / "file").exists()


def test_a_stranger_to_the_writer_cannot_move_half_a_file_over_a_backup(here, there):
    (here / "backup").write_bytes(b"older")
    (here / "file").write_bytes(b"whole")
    whole = contents(there)
    script = "file = open('file', 'wb', 0); file.write(b'half'); print(flush=True); input()"
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen([sys.executable, "-c", script], cwd=here, **pipes) as writer:
        writer.stdout.readline()
        assert error_of(os.rename, here / "file", here / "backup") == errno.EBUSY
        assert contents(there) == whole
        writer.communicate(b"\n")


@pytest.mark.parametrize("mode", ["wb", "xb"])
def test_a_bystanders_renaming_publishes_no_part_of_a_new_file(here, there, mode):
    (here / "taken").write_bytes(b"older")
    with open(here / "new", mode, 0) as writer:
        writer.write(b"half")
        assert "busy" in attempt("mv", here / "new", here / "taken").stderr
        assert attempt("mv", here / "new", here / "bad\u0085name").returncode == 1
        output("mv", here / "new", here / "moved")
        assert b"half" not in contents(there).values()
        assert (here / "moved").read_bytes() == b"half" and not (here / "new").exists()
        writer.write(b" and half")
    assert contents(there) == {Path("taken"): b"older", Path("moved"): b"half and half"}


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


def test_a_bystanders_renaming_shows_what_is_appended_as_on_a_local_disk(here, there, tmp_path):
    def outcome(folder, view):
        (folder / "file").write_bytes(b"whole")
        with open(folder / "file", "ab", 0) as writer:
            writer.write(b"half")
            output("mv", folder / "file", folder / "moved")
            meanwhile = contents(view)
            writer.write(b"rest")
        return meanwhile, contents(view)

    assert outcome(here, there) == outcome(tmp_path, tmp_path)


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


@pytest.mark.parametrize("mode", ["wb", "r+b", "ab"])
def test_the_reader_of_a_new_file_keeps_what_its_writer_has_left(here, mode):
    with open(here / "file", "wb", 0) as writer:
        writer.write(b"1111")
        reader = open(here / "file", "rb", 0)
    with reader:
        with open(here / "file", mode) as next_writer:
            next_writer.write(b"2222")
        assert reader.read() == b"1111"
    assert (here / "file").read_bytes().endswith(b"2222")


@pytest.mark.parametrize("removal", [
    ": > log", "truncate -s 0 log", "rm log", "cp copy new && mv new log"])
def test_a_log_is_not_dropped_for_a_copy_that_lacks_its_lines(here, removal):
    (here / "log").write_bytes(b"one\n")
    with open(here / "log", "ab", 0) as writer:
        writer.write(b"two\n")
        rotation = "sh", "-c", f"cp log copy && {removal}"
        assert "busy" in attempt(*rotation, cwd=here).stderr
        output(*rotation, cwd=here)
    assert (here / "copy").read_bytes() == b"one\ntwo\n"


def test_a_file_that_is_being_rewritten_is_not_removed_for_a_copy_of_the_old_one(here):
    (here / "log").write_bytes(b"old")
    with open(here / "log", "wb", 0) as writer:
        writer.write(b"new")
        assert "busy" in attempt("sh", "-c", "cp log copy && rm log", cwd=here).stderr
    assert (here / "log").read_bytes() == b"new"
