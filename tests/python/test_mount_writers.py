"""When the mount publishes a file that several processes, descriptors or nodes have open."""

import concurrent.futures
import contextlib
import errno
import os
import sqlite3
import subprocess
import sys

import pytest
from harness import output
from mounts import error_of


@pytest.mark.parametrize("buffering", [0, 100])
def test_a_child_that_only_inherits_a_file_publishes_nothing(here, there, buffering):
    (here / "file").write_bytes(b"old")
    with open(here / "file", "wb", buffering) as file:
        file.write(b"half")
        subprocess.run(["true"], close_fds=False, check=True)
        subprocess.run(["true"], stdout=file, check=True)
        open(here / "file", "ab").close()
        assert (there / "file").read_bytes() == b"old"
    assert (there / "file").read_bytes() == b"half"


def test_a_shells_redirection_shows_no_empty_file_first(here, there):
    (here / "file").write_bytes(b"old")
    command = ["sh", "-c", '{ echo started >&2; cat; } > "$0"', here / "file"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stderr=subprocess.PIPE) as shell:
        shell.stderr.readline()
        assert (there / "file").read_bytes() == b"old"
        shell.communicate(b"new")
    assert (there / "file").read_bytes() == b"new"


@pytest.mark.parametrize("command", [
    ["sh", "-c", ': > "$0"; cat "$1"'],
    ["sh", "-c", '/bin/true > "$0"; cat "$1"'],
    ["sh", "-c", '(exec 3> "$0"); cat "$1"'],
    [sys.executable, "-c",
     "import os, sys; file = open(sys.argv[1], 'w'); os.execlp('cat', 'cat', sys.argv[2])"],
])
def test_a_file_that_is_meant_to_be_empty_is_so_at_once(here, there, command):
    (here / "file").write_bytes(b"old")
    assert output(*command, here / "file", there / "file") == ""


@pytest.mark.parametrize("flags", [os.O_WRONLY, os.O_WRONLY | os.O_APPEND, os.O_RDWR])
def test_a_file_is_emptied_at_once_by_a_program_that_has_it_open_twice(here, there, flags):
    for _ in range(10):
        (here / "file").write_bytes(b"old")
        with open(os.open(here / "file", flags), "wb"):
            open(here / "file", "wb").close()
            assert (there / "file").stat().st_size == 0


@pytest.mark.parametrize("name", ["file", "moved"])
def test_a_writer_keeps_its_version_when_another_opens_the_next(here, there, name):
    (here / "file").write_bytes(b"1111")
    with open(here / "file", "r+b", 0) as early:
        (there / "file").write_bytes(b"2222")
        with open(here / "file", "r+b") as late:
            assert (early.read(2), late.read()) == (b"11", b"2222")
        os.rename(here / "file", here / name)
        assert error_of(early.write, b"x") == errno.ESTALE
    assert {path.name: path.read_bytes() for path in there.iterdir()} == {name: b"2222"}


@pytest.mark.parametrize("mode", ["ab", "wb"])
def test_a_mere_creation_hides_nothing_from_a_later_writer(here, there, mode):
    with open(here / "file", mode):
        (there / "file").write_bytes(b"data")
        with open(here / "file", "r+b") as late:
            assert late.read() == b"data"


@pytest.mark.parametrize("flag", [os.O_SYNC, os.O_DSYNC])
def test_a_synchronous_write_needs_no_close(here, there, flag):
    with open(os.open(here / "file", os.O_WRONLY | os.O_CREAT | flag), "wb", 0) as file:
        file.write(b"kept")
        assert (there / "file").read_bytes() == b"kept"


@pytest.mark.parametrize("mode", ["ab", "wb", "xb"])
def test_a_mere_creation_replaces_nothing(here, there, mode):
    with open(here / "file", mode):
        (there / "file").write_bytes(b"data")
    assert (there / "file").read_bytes() == b"data"


def test_an_append_follows_a_truncation_by_name(here):
    (here / "file").write_bytes(b"old rows")
    with open(here / "file", "ab", 0) as file:
        os.truncate(here / "file", 1)
        file.write(b"new")
    assert (here / "file").read_bytes() == b"onew"


def test_a_name_and_its_writer_have_one_inode_number(here):
    (here / "file").write_bytes(b"old")
    with open(here / "file", "r+b") as file:
        assert os.path.samestat(os.fstat(file.fileno()), (here / "file").stat())
        file.write(b"new")
        file.flush()
        os.close(os.dup(file.fileno()))
        assert os.path.samestat(os.fstat(file.fileno()), (here / "file").stat())


@pytest.mark.timed  # It syncs, which takes seconds on a patient cluster.
def test_sqlite_commits_again_and_again_and_keeps_another_node_out_meanwhile(here, there):
    def connect(folder):
        return contextlib.closing(sqlite3.connect(folder / "db", timeout=0, isolation_level=None))

    with connect(here) as first:
        first.execute("create table rows (id)")
        first.execute("insert into rows values (1)")
        first.execute("begin immediate")
        with connect(there) as second, pytest.raises(sqlite3.OperationalError, match="locked"):
            second.execute("insert into rows values (9)")
        first.execute("insert into rows values (2)")
        first.execute("commit")
    with connect(there) as second:
        assert second.execute("select id from rows").fetchall() == [(1,), (2,)]


def test_readers_follow_the_writer_of_an_exclusive_new_file(here):
    with open(here / "file", "xb", 0) as file, open(here / "file", "rb", 0) as early:
        file.write(b"new")
        assert (here / "file").read_bytes() == early.read() == b"new"


def test_appenders_keep_each_others_lines_across_a_replacement(here, there):
    (here / "file").write_bytes(b"old ")
    with open(here / "file", "ab", 0) as first:
        (there / "file").write_bytes(b"replaced ")
        with open(here / "file", "ab") as second:
            second.write(b"second ")
        first.write(b"first")
    assert (there / "file").read_bytes() == b"replaced second first"


def test_an_appender_keeps_the_successor_of_a_file_that_was_renamed_elsewhere(here, there):
    (here / "log").write_bytes(b"old ")
    with open(here / "log", "ab", 0) as file:
        file.write(b"early ")
        os.rename(there / "log", there / "log.1")
        (there / "log").write_bytes(b"successor ")
        file.write(b"late")
    assert (there / "log").read_bytes() == b"successor early late"
    assert (there / "log.1").read_bytes() == b"old "


@pytest.mark.parametrize("mode", ["wb", "xb"])
def test_a_writer_whose_file_was_renamed_elsewhere_yields_to_a_new_one(here, there, mode):
    (here / "file").write_bytes(b"old")
    with open(here / "file", "r+b", 0) as early:
        os.rename(there / "file", there / "moved")
        with open(here / "file", mode) as file:
            file.write(b"new")
        assert error_of(early.write, b"late") == errno.ESTALE
    assert (there / "file").read_bytes() == b"new"


def test_an_open_for_writing_may_race_with_lookups_of_the_files_other_name(here, there):
    def repeat(step, *arguments):
        while not renamer.done():
            with contextlib.suppress(FileNotFoundError):
                step(*arguments)

    def rename():
        for _ in range(150):
            (there / "x").write_bytes(b"data")
            os.rename(there / "x", there / "y")

    with concurrent.futures.ThreadPoolExecutor(9) as threads:
        renamer = threads.submit(rename)
        steps = os.stat, os.stat, os.stat, lambda path: open(path, "r+b").close()
        for each in [threads.submit(repeat, step, here / name) for step in steps for name in "xy"]:
            each.result()
        renamer.result()
    assert os.listdir(here) == ["y"]


def test_a_folder_is_made_again_while_one_of_its_old_files_is_open(here, there):
    (here / "out").mkdir()
    (here / "out/old").write_bytes(b"old")
    with open(here / "out/old", "rb"):
        (here / "out/old").unlink()
        (here / "out").rmdir()
        (here / "out").mkdir()
        (there / "out/new").write_bytes(b"new")
        assert os.listdir(here / "out") == ["new"]


def test_a_bad_name_is_refused_when_it_is_opened(here):
    assert error_of(os.open, here / "x\u0085y", os.O_WRONLY | os.O_CREAT) == errno.EINVAL


def test_a_childs_close_publishes_nothing_once_the_opening_thread_has_ended(here):
    (here / "file").write_bytes(b"old")
    with concurrent.futures.ThreadPoolExecutor() as threads:
        file = threads.submit(open, here / "file", "wb").result()
    with file:
        subprocess.run(["true"], check=True)
        assert (here / "file").read_bytes() == b"old"


def test_the_writer_of_an_unlinked_version_replaces_no_later_file(here, there):
    (here / "file").write_bytes(b"first")
    with open(here / "file", "r+b") as file:
        for folder in there, here:
            (folder / "file").write_bytes(b"later")
        (here / "file").unlink()
        (here / "file").write_bytes(b"another")
        (here / "file").rename(here / "moved")
        file.write(b"F")
    assert (here / "moved").read_bytes() == b"another"


def test_an_open_lock_file_that_is_removed_elsewhere_is_gone(here, there):
    with open(here / "lock", "xb"):
        (there / "lock").unlink()
        assert os.listdir(here) == [] and not (here / "lock").exists()


def test_an_unwritten_exclusive_file_closes_though_its_name_was_taken_again(here, there):
    with open(here / "lock", "xb"):
        (there / "lock").unlink()
        with open(here / "lock", "xb") as second:
            second.write(b"second")
    assert (there / "lock").read_bytes() == b"second"
