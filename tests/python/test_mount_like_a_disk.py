"""The mount beside a local disk, where either shows a part of a change, and in syncfs."""

import contextlib
import os
import subprocess
import sys

import fairfetch
import numpy as np
import pytest
from harness import output
from mounts import mounted, unshared

PIPES = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}


def test_a_killed_writer_leaves_what_it_has_written(here, there, tmp_path):
    def outcome(folder, view):
        (folder / "file").write_bytes(b"whole")
        program = "file = open('file', 'wb', 0); file.write(b'half'); print(flush=True); input()"
        with subprocess.Popen([sys.executable, "-c", program], cwd=folder, **PIPES) as writer:
            writer.stdout.readline()
            writer.kill()
        return (view / "file").read_bytes()

    assert outcome(here, there) == outcome(tmp_path, tmp_path) == b"half"


def test_a_change_that_fails_half_way_leaves_its_first_part(here, there, tmp_path):
    def outcome(folder, view, second_write):
        (folder / "file").write_bytes(b"....")
        with contextlib.suppress(OSError), open(folder / "file", "r+b", 0) as writer:
            writer.write(b"1")
            with open(folder / "file", "r+b", 0) as other:
                os.pwrite(other.fileno(), b"A", 2)
            with open(view / "file", "r+b", 0) as other:
                os.pwrite(other.fileno(), b"B", 3)
            with pytest.raises(OSError):
                second_write(writer)
        return (view / "file").read_bytes()

    past_any_end = (1 << 63) - 1
    local = outcome(tmp_path, tmp_path, lambda file: os.pwrite(file.fileno(), b"2", past_any_end))
    assert outcome(here, there, lambda file: file.write(b"2")) == local == b"1.AB"


def test_a_shell_that_the_mount_cannot_see_empties_its_file_first(there, tmp_path):
    def outcome(folder, view):
        (folder / "file").write_bytes(b"old")
        command = ["sh", "-c", '{ sh -c "echo >&3"; cat; } 3>&1 > "$0"', folder / "file"]
        with subprocess.Popen(command, **PIPES) as shell:
            shell.stdout.readline()
            meanwhile = (view / "file").read_bytes()
            shell.communicate(b"new")
        return meanwhile, (view / "file").read_bytes()

    with mounted(before=unshared("--pid", "--fork")) as (root, process):
        try:
            assert outcome(root / there.name, there) == outcome(tmp_path, tmp_path) == (b"", b"new")
        finally:
            output("fusermount3", "-uz", root)
            process.wait()


def test_the_copy_of_a_table_that_is_being_written_has_two_moments(here, tmp_path):
    def outcome(path, table):
        with open(path, "rb", 0) as file:
            first = file.read(path.stat().st_size - 8)
            table[[0, 1]] = np.ones(2, np.int64)
            return np.frombuffer((first + file.read())[-16:], np.int64).tolist()

    local = np.lib.format.open_memmap(tmp_path / "table", "w+", np.int64, (2,))
    with fairfetch.Job() as job:
        table = job.store(f"{here.name}/table", np.zeros(2, np.int64), writable=True)
        assert outcome(here / "table", table) == outcome(tmp_path / "table", local) == [0, 1]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Linux sends a mount no syncfs")
def test_syncfs_saves_what_has_been_written(here, there):
    with open(here / "file", "wb", 0) as file:
        file.write(b"data")
        output("sync", "--file-system", here)
        assert (there / "file").exists()
