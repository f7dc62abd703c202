"""The modes, keywords and mappers that fsspec defines for every filesystem."""

import contextlib
import gc
import io
import shutil

import fsspec
import pyarrow.fs
import pytest
from harness import FAIRFETCH, output
from test_fsspec_closing import files

import fairfetch
from fairfetch.fsspec import FileSystem

__all__ = ["files"]


def test_a_mapper_reads_what_has_replaced_a_file(files):
    mapper = fsspec.get_mapper("fairfetch://array", job=files.job)
    for content in b"first", b"second":
        files.pipe("array/0", content)
        assert mapper.getitems(["0", "1"], on_error="omit") == {"0": content}
        assert mapper["0"] == content and "1" not in mapper


def test_a_mapper_behind_a_cache_reads_what_has_replaced_a_file(files, tmp_path):
    options = dict(fs=FileSystem(files.job), cache_storage=str(tmp_path), expiry_time=1e-9)
    mapper = fsspec.filesystem("filecache", **options).get_mapper("array")
    for content in b"first", b"second":
        files.pipe("array/0", content)
        assert mapper["0"] == content


def test_an_archive_is_stored(files):
    def opened(mode):
        url, ours = "zip://notes::fairfetch://file", {"job": files.job}
        return fsspec.open(url, mode + "b", zip={"mode": mode}, fairfetch=ours)

    with opened("w") as file:
        file.write(b"text")
    del file
    gc.collect()
    with opened("r") as file:
        assert file.read() == b"text"


def drop_text_over_arrow(files):
    arrows = pyarrow.fs.PyFileSystem(pyarrow.fs.FSSpecHandler(files))
    io.TextIOWrapper(arrows.open_output_stream("file")).write("half")


def fail_behind_a_cache(files):
    cache = fsspec.filesystem("simplecache", fs=files)
    with contextlib.suppress(KeyError), cache.open("file", "wb") as file:
        file.write(b"half")
        raise KeyError


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the wrapper closes it plainly")
@pytest.mark.parametrize("give_up", [drop_text_over_arrow, fail_behind_a_cache])
def test_a_wrapper_that_was_given_up_replaces_nothing(files, give_up):
    give_up(files)
    gc.collect()
    assert files.cat("file") == b"whole"


def test_a_mapper_takes_no_outage_for_a_missing_file(files, monkeypatch):
    def fail(*_):
        raise fairfetch.Error(fairfetch.Status.TIMEOUT, "no answer")

    files.pipe({"array/0": b"0", "array/1": b"1"})
    monkeypatch.setattr(fairfetch.File, "read", fail)
    with pytest.raises(fairfetch.Error, match="no answer"):
        files.get_mapper("array").getitems(["0", "1"], on_error="omit")


@pytest.mark.parametrize("method", ["pipe_file", "put_file"])
def test_a_creation_replaces_no_file_that_came_after_its_look(files, method, tmp_path):
    class Overtaken(FileSystem):
        def exists(self, path, **options):
            found = super().exists(path, **options)
            files.pipe("claim", b"first")
            return found and path != "claim"

    (source := tmp_path / "source").write_bytes(b"second")
    arguments = ("claim", b"second") if method == "pipe_file" else (source, "claim")
    with pytest.raises(FileExistsError):
        getattr(Overtaken(files.job), method)(*arguments, mode="create")
    assert files.cat("claim") == b"first"


@pytest.mark.parametrize("target", ["model/", "/model/items", "{}/model/items"])
def test_a_table_is_not_copied_onto_itself(files, target, tmp_path):
    files.job.empty("model/items", (10, 4), "f4")
    with pytest.raises(shutil.SameFileError):
        files.copy("model/items", target.format(tmp_path.name))
    assert files.job.open("model/items").kind == "shared"


def test_a_file_that_is_denied_is_not_left_out_of_a_copy(files, tmp_path):
    credential = output(FAIRFETCH, "tenant", "add", "stranger").split()[-1]
    (stranger := FileSystem(credential=credential)).pipe("own", b"")
    with pytest.raises(PermissionError):
        stranger.copy(["own", f"{tmp_path.name}/file"], "copies/", recursive=True)
    assert stranger.find("") == ["own"]
    with pytest.raises(fairfetch.Error):
        stranger.get_mapper(tmp_path.name).getitems(["file"], on_error="omit")


def test_the_keywords_of_every_filesystem_are_taken(files):
    options = dict(asynchronous=True, use_listings_cache=False, listings_expiry_time=5, max_paths=9)
    assert fsspec.filesystem("fairfetch", job=files.job, **options).cat("file") == b"whole"


def test_a_file_that_is_opened_to_update_can_be_read_back(files):
    with files.open("file", "w+b") as file:
        file.write(b"superblock")
        file.seek(5)
        assert file.read(3) == b"blo"
        file.write(b"!")
    assert files.cat("file") == b"superblo!k"
