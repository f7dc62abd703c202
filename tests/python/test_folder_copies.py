"""`put` and `get` of folders."""

import os
import random
import subprocess

import fairfetch
import numpy as np
import pytest
from harness import FAIRFETCH, attempt, output, wait_for
from mounts import contents


@pytest.fixture
def source(tmp_path):
    folder = tmp_path / "source"
    (folder / "a/empty").mkdir(parents=True)
    for number in range(300):
        (folder / f"a/{number} é*").write_bytes(random.randbytes(number * 37))
    (folder / "-").write_bytes(random.randbytes(3_000_001))
    np.save(folder / "rows.npy", np.ones((999, 25), np.float32))
    (folder / "link").symlink_to("rows.npy")
    return folder


@pytest.mark.parametrize("name, options", [("x", ["--seal"]), ("y/z/", [])])
def test_a_folder_comes_back_equal(source, tmp_path, name, options):
    for last in b"first", b"second":
        (source / "a/last").write_bytes(last)
        output(FAIRFETCH, "put", name, f"{source}/", *options)
        output(FAIRFETCH, "get", name, tmp_path / "copy", "--node", 1)
        assert contents(tmp_path / "copy") == contents(source)
    if not options:
        with fairfetch.Job() as job:
            job.table(f"{name}rows.npy")[:] = 2  # It refuses rows that span blocks.


@pytest.mark.parametrize(
    "spoil, words",
    [
        (lambda folder: os.mkfifo(folder / "pipe"), "pipe is not a file"),
        (lambda folder: (folder / "loop").symlink_to("."), "loop is not a file"),
        (lambda folder: (folder / "new\nline").touch(), "control character"),
    ],
)
def test_what_cannot_be_copied_stops_all(source, tmp_path, spoil, words):
    spoil(source)
    assert words in attempt(FAIRFETCH, "put", "spoilt", source).stderr
    assert "no folder 'spoilt/'" in attempt(FAIRFETCH, "get", "spoilt/", tmp_path / "copy").stderr
    assert not (tmp_path / "copy").exists()


@pytest.mark.timed
def test_killed_copies_can_be_run_again(source, tmp_path):
    copy = tmp_path / "copy"
    with fairfetch.Job() as job, subprocess.Popen([FAIRFETCH, "put", "killed", source]) as put:
        wait_for(lambda: list(job.entries("killed/")))
        put.kill()
    output(FAIRFETCH, "get", "killed", copy)
    assert contents(copy).items() <= contents(source).items()
    output(FAIRFETCH, "put", "killed", source)
    (copy / "a").mkdir(exist_ok=True)
    (copy / "a/.fairfetch-get-1").write_bytes(b"what a killed get leaves")
    output(FAIRFETCH, "get", "killed", copy)
    assert contents(copy) == contents(source)
