"""Writable regions as files."""

import concurrent.futures
import errno
import io
import os
import shutil
import signal
import sys
from pathlib import Path

import fairfetch
import numpy as np
import pytest
from harness import FAIRFETCH, attempt, output
from mounts import contents, error_of, mounted, needs_backing_files, needs_shared_mappings, unshared


@pytest.fixture
def job():
    with fairfetch.Job() as attached:
        yield attached


def test_copy_file_range_keeps_no_pages_of_one(here, job):
    job.create(f"{here.name}/table", 9, "shared")
    with open(here / "table", "rb") as file, open(here / "copy", "wb") as copy:
        assert error_of(os.copy_file_range, file.fileno(), copy.fileno(), 9) == errno.EINVAL


def test_sendfile_gives_no_old_bytes_of_one(here, job, tmp_path):
    region = job.create(f"{here.name}/table", 4096, "shared")
    with open(here / "table", "rb") as file, open(tmp_path / "sink", "wb") as sink:
        touch = "import mmap; mmap.mmap(0, 0, mmap.MAP_PRIVATE).read()"
        assert attempt(sys.executable, "-c", touch, stdin=file).returncode != 0
        region.write([0], b"n" * 4096)
        assert error_of(os.sendfile, sink.fileno(), file.fileno(), 0, 4096) == errno.EINVAL
        assert file.read() == b"n" * 4096


@needs_backing_files
@pytest.mark.parametrize("mode", ["r", "c"])
def test_a_mapping_of_one_is_refused(here, job, mode):
    table = job.store(f"{here.name}/table", np.arange(3), writable=True)
    assert error_of(np.load, here / "table", mode) == errno.ENODEV
    assert error_of(os.open, here / "table", os.O_RDONLY | os.O_DIRECT) == errno.EINVAL
    table[0] = 7
    assert np.load(here / "table").tolist() == [7, 1, 2]


def map_without_the_privilege(here, job, place):
    job.store(f"{here.name}/table", np.arange(3), writable=True)
    script = """
        "$0" mount "$1" --local 16M &
        until mountpoint -q "$1"; do kill -0 $! || exit; sleep 0.1; done
        "$2" -c "import numpy; print(numpy.load('$1/$3/table', 'r')[0])"
        echo $?
        kill $! && wait $!
    """
    command = unshared("--user", "--map-root-user", "--mount", "sh", "-c", script)
    return attempt(*command, FAIRFETCH, place, sys.executable, here.name)


@pytest.mark.timed
@needs_shared_mappings
def test_a_mount_without_the_privilege_refuses_each_mapped_page_of_one(here, job, tmp_path):
    result = map_without_the_privilege(here, job, tmp_path)
    assert result.stdout.split() == [str(128 + signal.SIGBUS)] and "map a snapshot" in result.stderr


@pytest.mark.timed
@needs_shared_mappings
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a backing file can fail mmap")
def test_a_mount_without_the_privilege_refuses_a_mapping_with_an_error(here, job, tmp_path):
    assert map_without_the_privilege(here, job, tmp_path).stdout.split() == ["1"]


def test_one_that_was_written_has_a_new_time_and_can_be_archived(here, job, tmp_path):
    table = job.store(f"{here.name}/table", np.arange(3), writable=True)
    before = (here / "table").stat().st_mtime_ns
    table[0] = 7
    assert (here / "table").stat().st_mtime_ns != before
    output("tar", "-cf", tmp_path / "archive", "-C", here, ".")


def test_the_mount_takes_none_from_a_program_that_has_it_open(here, job):
    job.create(f"{here.name}/table", 9, "shared")
    (here / "other").touch()
    with open(here / "table", "rb") as file:
        assert error_of(os.unlink, here / "table") == errno.EBUSY
        assert error_of(os.rename, here / "other", here / "table") == errno.EBUSY
        assert file.read() == bytes(9)
    os.unlink(here / "table")


def test_the_mount_deletes_no_open_table_that_another_node_has_renamed(here, job):
    job.create(f"{here.name}/table", 9, "shared")
    with open(here / "table", "rb") as file:
        job.rename(f"{here.name}/table", f"{here.name}/moved")
        assert error_of(os.unlink, here / "moved") == errno.EBUSY
        assert file.read() == bytes(9)


def test_an_earlier_version_that_is_open_keeps_no_region(here, job):
    (here / "table").write_bytes(b"sealed")
    with open(here / "table", "rb") as file:
        job.create(f"{here.name}/table", 9, "shared", replace=True).publish()
        os.unlink(here / "table")
        assert file.read() == b"sealed"


def test_one_that_is_deleted_while_it_is_open_does_not_seem_missing(here, job):
    job.create(f"{here.name}/table", 9, "shared")
    with open(here / "table", "rb", 0) as file:
        job.delete(f"{here.name}/table")
        assert error_of(file.read, 9) == errno.ESTALE


@pytest.mark.parametrize("move", [os.rename, shutil.move, lambda *paths: output("mv", *paths)])
def test_a_table_whose_folder_is_moved_is_not_parted_from_its_state(here, job, move):
    table = job.create(f"{here.name}/epoch/model/items", 9, "shared")
    state = job.create(f".state/{table._id}.adam", 9, "shared")
    move(here / "epoch", here / "best")
    assert job.open(f"{here.name}/best/model/items")._id == table._id
    assert job.open(f".state/{table._id}.adam")._id == state._id


def test_a_table_that_is_moved_with_all_else_is_not_parted_from_its_state():
    credential = output(FAIRFETCH, "tenant", "add", "archivist").split()[-1]
    with mounted(FAIRFETCH_CREDENTIAL=credential) as (root, _):
        with fairfetch.Job(credential=credential) as job:
            state = f".state/{job.create('items', 9, 'shared')._id}.adam"
            job.create(state, 9, "shared")
        names = os.listdir(root)
        (root / "archive").mkdir()
        for name in names:
            shutil.move(root / name, root / "archive")
        assert error_of(os.rename, root / ".state", root / "moved") == errno.EINVAL
        assert (root / state).exists()
        (root / ".state/own").touch()
        assert sorted(os.listdir(root)) == [".state", "archive"]


def test_a_table_that_is_moved_to_another_filesystem_leaves_its_states(here, there, job, tmp_path):
    (here / "items").write_bytes(b"rows")
    job.create(f".state/{job.open(f'{here.name}/items')._id}.adam", 9, "shared")
    output(FAIRFETCH, "get", here.name, tmp_path)
    output("mv", here / "items", tmp_path)
    assert contents(there).keys() == contents(tmp_path).keys() - {Path("items")}
    states = ".fairfetch-states/items"
    assert (there / states).read_bytes() == (tmp_path / states).read_bytes()


@pytest.mark.parametrize("way", ["get", "mount", "file"])
def test_a_copy_of_a_growing_table_has_the_rows_that_it_counts(here, job, tmp_path, way):
    def copy():
        if way == "get":
            output(FAIRFETCH, "get", here.name, tmp_path)
            return (tmp_path / "table").read_bytes()
        if way == "mount":
            return (here / "table").read_bytes()
        with fairfetch.File(job.open(f"{here.name}/table")) as file:
            return file.read()

    rows = np.ones((64, 1024), np.float32)
    job.create(f"{here.name}/before", 8 << 20, "shared")  # `get` opens both before it reads either.
    table = job.store(f"{here.name}/table", rows, writable=True)
    with concurrent.futures.ThreadPoolExecutor() as threads:
        appender = threads.submit(lambda: [table.append(rows) for _ in range(100)])
        while not appender.done():
            assert np.load(io.BytesIO(copy())).all()
        appender.result()


@pytest.mark.xfail(strict=True, raises=ValueError, reason="only a file of states has a layout")
def test_a_table_that_is_copied_onto_the_mount_has_writable_snapshots(here, job):
    table = job.store(f"{here.name}/table", np.ones((1000, 3)), writable=True)
    job.snapshot({f"{here.name}/control": table}, writable=True)
    (here / "copy").write_bytes((here / "table").read_bytes())
    job.snapshot({f"{here.name}/again": job.table(f"{here.name}/copy")}, writable=True)
