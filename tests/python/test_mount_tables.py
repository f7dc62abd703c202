"""Writable regions as files."""

import concurrent.futures
import errno
import io
import os
import shutil

import fairfetch
import numpy as np
import pytest
from harness import FAIRFETCH, attempt, output
from mounts import error_of, mounted


@pytest.fixture
def job():
    with fairfetch.Job() as attached:
        yield attached


def test_copy_file_range_keeps_no_pages_of_one(here, job):
    job.create(f"{here.name}/table", 9, "shared")
    with open(here / "table", "rb") as file, open(here / "copy", "wb") as copy:
        assert error_of(os.copy_file_range, file.fileno(), copy.fileno(), 9) == errno.EINVAL


def test_the_mount_takes_none_from_a_program_that_has_it_open(here, job):
    job.create(f"{here.name}/table", 9, "shared")
    (here / "other").touch()
    with open(here / "table", "rb") as file:
        assert error_of(os.unlink, here / "table") == errno.EBUSY
        assert error_of(os.rename, here / "other", here / "table") == errno.EBUSY
        assert file.read() == bytes(9)
    os.unlink(here / "table")


def test_nor_does_it_once_another_node_has_renamed_it(here, job):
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


def test_nor_is_one_that_is_moved_with_all_else():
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the mount sees a read and an unlink")
def test_nor_is_a_table_that_is_moved_to_another_filesystem(here, job, tmp_path):
    (here / "items").write_bytes(b"rows")
    job.create(f".state/{job.open(f'{here.name}/items')._id}.adam", 9, "shared")
    attempt("mv", here / "items", tmp_path)
    assert (here / "items").exists() or len(os.listdir(tmp_path)) > 1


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
