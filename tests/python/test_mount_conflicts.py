"""Two nodes change one file of the mount, and neither erases what the other has published."""

import concurrent.futures
import errno
import os
import subprocess

import pytest
from mounts import error_of, mounted


def patch(path, offset, data):
    with open(path, "r+b", 0) as file:
        os.pwrite(file.fileno(), data, offset)
        os.fsync(file)


def test_a_change_in_place_that_missed_another_fails_and_is_set_aside(there, tmp_path):
    (there / "file").write_bytes(b"....")
    with mounted(TMPDIR=str(tmp_path)) as (root, process):
        file = open(root / there.name / "file", "r+b", 0)
        file.write(b"A")
        patch(there / "file", 3, b"B")
        assert error_of(os.fsync, file) == error_of(file.close) == errno.ESTALE
    assert (there / "file").read_bytes() == b"...B"
    assert [path.read_bytes() for path in tmp_path.glob("fairfetch-unfinished-*")] == [b"A..."]
    assert process.returncode == 1


@pytest.mark.parametrize("mode", ["r+b", "a+b"])
def test_repeated_conflicts_leave_only_their_own_pages_in_tmpdir(there, tmp_path, mode):
    size, place = 1 << 20, 100_000
    (there / "file").write_bytes(b"." * size)
    with mounted(TMPDIR=str(tmp_path)) as (root, _):
        for _ in range(5):
            file = open(root / there.name / "file", mode, 0)
            file.truncate(size)
            os.pwrite(file.fileno(), b"mine", place)
            patch(there / "file", 3, b"B")
            assert error_of(os.fsync, file) == errno.ESTALE
            assert os.pread(file.fileno(), 1, size // 2) == b"."
            assert error_of(file.close) == errno.ESTALE
    kept = list(tmp_path.glob("fairfetch-unfinished-*"))
    assert [path.read_bytes().find(b"mine") for path in kept] == [
        place if mode == "r+b" else size] * 5
    assert sum(path.stat().st_blocks * 512 for path in kept) < size


@pytest.mark.parametrize("change", [lambda file: file.write(b"A"), lambda file: file.truncate(0)])
def test_a_change_to_a_replaced_version_fails_at_once(here, there, change):
    (here / "file").write_bytes(b"....")
    with open(here / "file", "r+b", 0) as file:
        patch(there / "file", 3, b"B")
        assert error_of(change, file) == errno.ESTALE
    assert (there / "file").read_bytes() == b"...B"


def test_a_file_that_is_read_and_then_emptied_replaces_no_later_version(here, there):
    (here / "count").write_bytes(b"0")
    file = open(here / "count", "r+b", 0)
    file.truncate(0)
    file.write(b"1")
    patch(there / "count", 0, b"7")
    assert error_of(file.close) == errno.ESTALE
    assert (there / "count").read_bytes() == b"7"


def test_only_the_first_publication_of_a_rewrite_replaces_any_version(here, there):
    (here / "file").write_bytes(b"old")
    file = open(here / "file", "wb", 0)
    file.write(b"....")
    (there / "file").write_bytes(b"other")
    os.fsync(file)
    file.write(b"A")
    patch(there / "file", 3, b"B")
    assert error_of(file.close) == errno.ESTALE
    assert (there / "file").read_bytes() == b"...B"


@pytest.mark.parametrize("flag", [0, os.O_EXCL])
def test_two_nodes_that_fill_parts_of_a_new_file_erase_nothing(here, there, flag):
    first = os.open(here / "file", os.O_WRONLY | os.O_CREAT | flag)
    os.pwrite(first, b"A", 0)
    with open(os.open(there / "file", os.O_WRONLY | os.O_CREAT), "wb", 0) as second:
        os.pwrite(second.fileno(), b"B", 1)
    assert error_of(os.close, first) == errno.ESTALE
    assert (there / "file").read_bytes() == b"\0B"


def test_a_new_writer_gets_the_latest_version_beside_one_that_missed_it(here, there):
    (here / "file").write_bytes(b"....")
    early = open(here / "file", "r+b", 0)
    early.write(b"A")
    patch(there / "file", 3, b"B")
    patch(here / "file", 1, b"C")
    assert error_of(early.close) == errno.ESTALE
    assert (there / "file").read_bytes() == b".C.B"


def test_a_change_in_place_brings_back_no_file_that_was_removed(here, there):
    (here / "file").write_bytes(b"old")
    file = open(here / "file", "r+b", 0)
    file.write(b"O")
    (there / "file").unlink()
    assert os.listdir(here) == []
    assert error_of(file.close) == errno.ESTALE
    assert os.listdir(there) == []


def test_increments_that_are_repeated_after_estale_all_count(here, there):
    def increment(folder):
        while True:
            try:
                with open(folder / "count", "r+b", 0) as file:
                    os.pwrite(file.fileno(), bytes([file.read(1)[0] + 1]), 0)
                return
            except OSError as error:
                assert error.errno == errno.ESTALE

    (here / "count").write_bytes(b"\0")
    with concurrent.futures.ThreadPoolExecutor() as threads:
        list(threads.map(lambda folder: [increment(folder) for _ in range(40)], [here, there]))
    assert (here / "count").read_bytes()[0] == 80


def test_a_parents_close_reports_the_loss_of_what_its_child_has_written(here, there):
    (here / "file").write_bytes(b"....")
    file = open(here / "file", "r+b", 0)
    pipes = {"stdin": subprocess.PIPE, "stdout": file, "stderr": subprocess.PIPE}
    with subprocess.Popen(["sh", "-c", "printf A; sh -c 'echo >&2'; cat"], **pipes) as child:
        child.stderr.readline()
        patch(there / "file", 3, b"B")
    assert error_of(file.close) == errno.ESTALE
    assert (there / "file").read_bytes() == b"...B"
