"""A path means one region to all of fsspec's calls."""

import contextlib
import fsspec
import pyarrow.parquet
import pytest
from fsspec.implementations.dirfs import DirFileSystem
from harness import FAIRFETCH, output

ROWS = pyarrow.table({"year": [1, 2], "price": [10, 20]})


def tenant(name):
    credential = output(FAIRFETCH, "tenant", "add", name).split()[-1]
    return fsspec.filesystem("fairfetch", credential=credential, local_bytes=1 << 20)


def test_a_full_name_is_written_where_it_is_read():
    files = tenant("writer")
    files.pipe({"config": b"old", "other": b"other"})
    files.makedirs("writer", exist_ok=True)  # As fsspec.open and put do.
    files.pipe("writer/config", b"new")
    files.mv("writer/config", "writer/moved")
    files.rm("writer/other")
    assert files.cat(files.find("")) == {"moved": b"new"}


@pytest.mark.parametrize("root", ["", "/", "fairfetch:///"])
def test_a_folder_may_be_named_as_a_stranger_is(root):
    stranger = f"sales{len(root)}"
    tenant(stranger).pipe("part", b"theirs")
    files, path = tenant(f"own{len(root)}"), f"{root}{stranger}/part"
    assert not files.exists(path)
    files.pipe(path, b"own")
    assert files.cat(path) == b"own"


def test_a_leading_slash_never_leads_to_a_granted_region():
    tenant("giver").pipe("part", b"theirs")
    files = tenant("taker")
    output(FAIRFETCH, "region", "grant", "giver/part", "taker")
    assert files.cat("giver/part") == b"theirs" and not files.exists("/giver/part")
    for call in files.cat, files.open, files.info:
        with pytest.raises(FileNotFoundError):
            call("/giver/part")
    assert isinstance(files.cat_ranges(["/giver/part"], 0, 1)[0], FileNotFoundError)


def test_a_pattern_that_is_a_name_means_that_alone(tmp_path):
    files = tenant("patterns")
    names = ["a[1]", "a1", "b[1]", "b1", "d[1]/x", "d1/x", "e[1]/x", "e1/x"]
    files.pipe({name: name.encode() for name in names})
    assert files.cat("a[1]") == b"a[1]"
    files.get("a[1]", str(tmp_path / "got"))
    assert (tmp_path / "got").read_bytes() == b"a[1]"
    files.cp("a[1]", "n/copy")
    files.rm(["a[1]"])
    files.mv(["b[1]"], "n/")
    files.rm("d[1]", recursive=True)
    files.mv("e[1]", "n", recursive=True)
    moved = {"n/copy": b"a[1]", "n/b[1]": b"b[1]", "n/e[1]/x": b"e[1]/x"}
    assert files.cat(files.find("")) == {**{name: name.encode() for name in names[1::2]}, **moved}


def test_ranges_of_more_files_than_a_process_may_have_open():
    files, names = tenant("many"), list(map(str, range(4200)))
    for half in names[::2], names[1::2]:
        regions = files.job.create_many(dict.fromkeys(half, 0))
        files.job.publish_many(regions)
        for region in regions:
            region.close()
    files.pipe("last", b"data")
    assert files.cat_ranges([*names, "last"], 1, 3) == [b""] * len(names) + [b"at"]


@pytest.mark.parametrize("write", [
    lambda files, folder: files.put(__file__, f"{folder}/notes"),
    lambda files, folder: files.mv("other/notes", f"{folder}/"),
    lambda files, folder: files.cp("other/*", f"{folder}/"),
    lambda files, folder: files.get_mapper(folder).update(notes=b"other"),
    lambda files, folder: DirFileSystem(folder, files).pipe("notes", b"other"),
    lambda files, folder: ROWS.to_pandas().to_parquet(f"{folder}/notes", filesystem=files),
    lambda files, folder: ROWS.to_pandas().to_parquet(
        f"fairfetch://{folder}/notes", storage_options={"job": files.job}
    ),
])
def test_a_write_into_a_folder_of_the_tenants_name_replaces_nothing_outside(write, tmp_path):
    files = tenant(tmp_path.name)
    files.pipe({"notes": b"kept", "other/notes": b"other"})
    write(files, f"/{tmp_path.name}")
    files.invalidate_cache()
    assert files.cat("notes") == b"kept" and files.exists(f"/{tmp_path.name}/notes")


@pytest.mark.parametrize("root", ["", "/", "{}/"])
def test_a_folder_is_listed_as_it_was_spelled(root, tmp_path):
    files, folder = tenant(tmp_path.name), root.format(tmp_path.name) + "sales"
    for _ in range(2):
        pyarrow.parquet.write_to_dataset(
            ROWS, folder, ["year"], files, existing_data_behavior="delete_matching"
        )
    assert len(files.find("sales")) == len(files.glob(f"{folder}/*/*")) == 2
    assert pyarrow.parquet.read_table(folder, filesystem=files)["price"] == ROWS["price"]
    mapper = files.get_mapper(folder)
    mapper.clear()
    mapper["a/b"] = b"value"
    assert dict(mapper) == {"a/b": b"value"} and files.find("") == ["sales/a/b"]


def test_a_folder_of_another_tenant_is_not_taken_for_ones_own():
    tenant("lender").pipe("sales/part", b"theirs")
    (files := tenant("borrower")).pipe("sales/part", b"own")
    output(FAIRFETCH, "region", "grant", "lender/*", "borrower")
    assert files.find("lender/sales") == []


@pytest.mark.parametrize("empty", [
    lambda files, pattern: files.rm(files.glob(pattern)),
    lambda files, pattern: [files.rm_file(name) for name in files.glob(pattern)],
    lambda files, pattern: [files.mv(name, "bin/") for name in files.glob(pattern)],
    lambda files, pattern: files.mv(pattern, "/bin/", recursive=True),
])
def test_a_pattern_finds_nothing_once_its_folder_of_the_tenants_name_has_gone(empty, tmp_path):
    (files := tenant(name := tmp_path.name)).pipe({"a": b"kept", f"/{name}/part": b""})
    empty(files, f"{name}/*")
    assert files.glob(f"{name}/*") == []
    with contextlib.suppress(FileNotFoundError):
        empty(fsspec.filesystem("fairfetch", job=files.job), f"{name}/*")
    assert files.cat("/a") == b"kept"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the name is then the tenant's")
def test_emptying_a_folder_below_the_tenants_name_twice_removes_nothing_else():
    (files := tenant("tidy")).pipe({"logs/kept": b"", "/tidy/logs/part": b""})
    for _ in range(2):
        with contextlib.suppress(FileNotFoundError):
            files.rm("tidy/logs/*")
    assert files.find("") == ["logs/kept"]


def test_emptying_a_folder_of_the_tenants_name_twice_removes_nothing_else():
    (files := tenant("cleaner")).pipe({"kept": b"", "/cleaner/part": b""})
    files.rm("cleaner/*", recursive=True)
    with pytest.raises(FileNotFoundError):
        files.rm("cleaner/*", recursive=True)
    assert files.find("") == ["kept"]
