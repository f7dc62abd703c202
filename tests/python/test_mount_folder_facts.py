"""What programs learn of a folder on the mount without listing it."""

import os
import shutil

import pytest

CHANGES = {
    "create": lambda folder: (folder / "new").write_bytes(b"new"),
    "mkdir": lambda folder: (folder / "new").mkdir(),
    "unlink": lambda folder: (folder / "file").unlink(),
    "rmdir": lambda folder: (folder / "inner").rmdir(),
    "move in": lambda folder: (folder.parent / "outer").rename(folder / "new"),
    "move out": lambda folder: (folder / "file").rename(folder.parent / "new"),
}


@pytest.fixture
def folder(here):
    (here / "folder/inner").mkdir(parents=True)
    for name in "folder/file", "outer":
        (here / name).touch()
    held = os.open(here / "folder", os.O_RDONLY)  # One that the kernel forgets gets a new time.
    yield here / "folder"
    os.close(held)


@pytest.mark.parametrize("change", CHANGES)
def test_its_time_changes_with_its_names(folder, change):
    before = folder.stat().st_mtime_ns
    os.listdir(folder)
    assert folder.stat().st_mtime_ns == before
    CHANGES[change](folder)
    assert folder.stat().st_mtime_ns != before


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the catalog has no folders' times")
def test_so_it_does_if_another_node_changes_them(folder, there):
    before = folder.stat().st_mtime_ns
    os.listdir(folder)
    CHANGES["create"](there / "folder")
    assert folder.stat().st_mtime_ns != before


def test_it_has_free_space(here):
    assert shutil.disk_usage(here).free > 0
