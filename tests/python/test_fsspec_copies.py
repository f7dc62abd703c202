"""Where fsspec's copies and moves put their files, and what those hold."""

import io
import pathlib

import fsspec
import numpy as np
import pytest
from test_fsspec_closing import files

import fairfetch

__all__ = ["files"]

TREE = {"x": b"x", "2026/a": b"a", "2026/in/b": b"b"}


@pytest.mark.parametrize("call", ["copy", "mv", "get"])
@pytest.mark.parametrize("target", ["old", "old/", "new", "new/"])
@pytest.mark.parametrize("source", ["x", "x*", "2026", "2026/", "[2x]*"])
def test_a_name_at_the_top_is_placed_as_any_other_is(files, tmp_path, call, source, target):
    def place(start, end):
        files.pipe({start + name: content for name, content in TREE.items()})
        if call == "get":
            (root := tmp_path / end).joinpath("old").mkdir(parents=True)
            files.get(start + source, f"{root}/{target}", recursive=True)
            found = filter(pathlib.Path.is_file, root.rglob("*"))
            return {each.relative_to(root): each.read_bytes() for each in found}
        files.makedirs(f"{end}/old")
        getattr(files, call)(start + source, f"{end}/{target}", recursive=True)
        return {name.removeprefix(end): files.cat(name) for name in files.find(end)}

    assert place("", "first") == place("below/", "second")


def test_two_folders_that_are_moved_into_one_keep_their_files(files):
    files.pipe({"2025/sales": b"5", "2026/sales": b"6"})
    for year in "2025", "fairfetch://2026":
        files.mv(year, "archive/", recursive=True)
    assert files.cat("archive/*/*") == {"archive/2025/sales": b"5", "archive/2026/sales": b"6"}
    assert files.ls("", detail=False) == ["archive", "file"]


def by_a_copy(files):
    files.copy("log", "copy")
    return files.cat("copy")


@pytest.mark.parametrize("read", [by_a_copy, lambda files: files.cat_ranges(["log"], 0, None)[0]])
def test_a_copy_of_a_growing_table_has_the_rows_that_it_counts(files, monkeypatch, read):
    def growing_after(method):
        def call(*arguments, **options):
            result = method(*arguments, **options)
            table.append(np.ones((40, 512)))
            return result

        return call

    table = files.job.store("log", np.ones((1, 512)), writable=True)
    for name in "create", "open_many":
        monkeypatch.setattr(files.job, name, growing_after(getattr(files.job, name)))
    assert np.load(io.BytesIO(read(files))).all()


def test_a_state_keeps_the_name_by_which_its_table_finds_it(files):
    table = files.job.empty("model/items", (1, 8), "f4")
    files.job.create(state := f".state/{table.region._id}.adam", 8)
    for name in state, f"/{state}":
        with pytest.raises(fairfetch.Error, match="optimizer's state"):
            files.job.rename(name, "other")
    with pytest.raises(OSError, match="optimizer's state"):
        files.mv(".state", "other", recursive=True)
    files.mv("*", "archive/", recursive=True)
    assert files.find("") == [state, "archive/file", "archive/model/items"]
    assert not files.exists("archive/.state")


@pytest.mark.parametrize("kind", [pathlib.PurePosixPath, lambda name: [pathlib.Path(name)]])
@pytest.mark.parametrize("source", ["2026", "2026/in", "x"])
def test_a_path_object_is_moved_as_its_string_is(files, kind, source):
    def place(name, end):
        files.pipe(TREE)
        files.makedirs(end)
        files.mv(name, [end] if isinstance(name, list) else f"{end}/", recursive=True)
        return {each.removeprefix(end): files.cat(each) for each in files.find(end)}

    assert place(kind(source), "first") == place(source, "second")


@pytest.mark.parametrize("kind", [str, pathlib.Path])
def test_a_list_of_folders_is_moved_as_strings_or_as_path_objects(files, kind):
    files.pipe({"2025/in/sales": b"5", "2026/in/sales": b"6"})
    files.mv([kind("2025"), kind("2026")], "archive/", recursive=True)
    assert files.cat(files.find("archive")) == {
        "archive/2025/in/sales": b"5", "archive/2026/in/sales": b"6"
    }


@pytest.mark.parametrize("root", ["", "/"])
@pytest.mark.parametrize("folder", ["d", "runs/d"])
def test_a_file_that_is_listed_beside_its_folder_goes_with_that(files, folder, root):
    files.pipe({f"{folder}/{name}": content for name, content in TREE.items()})
    files.mv([folder, *files.glob(f"{root}{folder}/**")], "new/", recursive=True)
    assert files.cat(files.find("new")) == {f"new/d/{name}": each for name, each in TREE.items()}
    assert not files.exists(folder)


@pytest.mark.parametrize("kind", ["filecache", "simplecache", "dir"])
@pytest.mark.parametrize("protocol", ["memory", "file"])
def test_a_wrappers_failed_transaction_stores_no_more_than_on_fsspecs_own_filesystems(
    files, kind, protocol, tmp_path
):
    """A wrapper that keeps its transaction to itself makes the calls of a plain write."""
    def left_by_failure(below, folder):
        below.makedirs(folder, exist_ok=True)
        options, name = ({"path": folder}, "new") if kind == "dir" else ({}, f"{folder}/new")
        wrapper = fsspec.filesystem(kind, fs=below, skip_instance_cache=True, **options)
        with pytest.raises(KeyError), wrapper.transaction:
            with wrapper.open(name, "wb") as file:
                file.write(b"new")
            raise KeyError
        return {path.rpartition("/")[2]: below.cat(path) for path in below.find(folder)}

    theirs = left_by_failure(fsspec.filesystem(protocol), str(tmp_path))
    assert left_by_failure(files, "in").items() <= theirs.items()
