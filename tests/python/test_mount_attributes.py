"""What programs learn of files and folders on the mount without reading them."""

import errno
import os
import random
import shutil
import signal
import subprocess
import sys
import time

import fairfetch
import numpy as np
import pytest
from harness import attempt, first, kill_all, local_cluster, output, pause
from mounts import contents, error_of, mounted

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
    return here / "folder"


@pytest.fixture
def held(folder):
    """While the folder is open, its time changes only with its names."""
    descriptor = os.open(folder, os.O_RDONLY)
    yield
    os.close(descriptor)


@pytest.fixture(params=["open", "closed"])
def held_or_not(request):
    if request.param == "open":
        request.getfixturevalue("held")


@pytest.mark.parametrize("change", CHANGES)
def test_its_time_changes_with_its_names(folder, held, change):
    before = folder.stat().st_mtime_ns
    os.listdir(folder)
    assert folder.stat().st_mtime_ns == before
    CHANGES[change](folder)
    assert folder.stat().st_mtime_ns != before


@pytest.mark.parametrize("change", CHANGES)
@pytest.mark.parametrize("is_listed_again", [False, True])
def test_a_folders_time_follows_other_nodes_changes(
        folder, there, held_or_not, change, is_listed_again):
    before = folder.stat().st_mtime_ns
    os.listdir(folder)
    CHANGES[change](there / "folder")
    if is_listed_again:
        os.listdir(folder)
    assert folder.stat().st_mtime_ns != before


def test_a_large_folder_can_be_archived_and_its_time_follows_changes(folder, here, tmp_path):
    with fairfetch.Job(node=1) as job:
        names = [f"{here.name}/folder/{number}" for number in range(1001)]
        job.publish_many(job.create_many(dict.fromkeys(names, 0)))
        output("tar", "-cf", tmp_path / "archive", "-C", here, "folder")
        before = folder.stat().st_mtime_ns
        os.listdir(folder)
        job.delete(names[-1])
    assert folder.stat().st_mtime_ns != before


def test_a_folder_that_is_often_looked_at_is_not_listed_each_time(folder, there, held):
    os.listdir(folder)
    for _ in range(50):
        (folder / "file").resolve()
    before = folder.stat().st_mtime_ns
    (there / "folder/new").touch()
    assert folder.stat().st_mtime_ns == before  # No listing has been given since that time.


def test_python_imports_a_module_that_another_node_has_added(folder, there):
    program = f"""
import importlib.util, pathlib, sys
sys.path.append("{folder}")
assert importlib.util.find_spec("added") is None
pathlib.Path("{there}/folder/added.py").write_text("print('imported')")
import added
"""
    assert output(sys.executable, "-Bc", program) == "imported\n"


def test_a_folder_can_be_archived_while_others_list_it(folder, here, tmp_path):
    with subprocess.Popen(["sh", "-c", f"until [ -e {tmp_path}/end ]; do ls -lR {here}; done"],
                          stdout=subprocess.DEVNULL):
        try:
            for _ in range(20):
                output("tar", "-cf", tmp_path / "archive", "-C", here, "folder")
        finally:
            (tmp_path / "end").touch()


@pytest.mark.timed
@pytest.mark.parametrize("is_open", [False, True])
def test_a_listed_folders_time_needs_no_controller(is_open):
    with local_cluster(), mounted() as (root, _), os.scandir(root) as opening:
        if not is_open:
            opening.close()
        before = root.stat().st_mtime_ns
        os.listdir(root)
        kill_all("controller")
        assert root.stat().st_mtime_ns != before


@pytest.mark.timed
def test_a_stat_of_a_listed_folder_makes_no_call_to_the_agent():
    with local_cluster(), mounted() as (root, _):
        os.listdir(root)
        root.stat()
        os.listdir(root)
        pause(agent := first("agent"))
        try:
            subprocess.run(["stat", root], timeout=20, check=True)  # A call waits for 30 s.
        finally:
            os.kill(agent, signal.SIGCONT)


@pytest.mark.parametrize("way", ["mount", "seal", "snapshot"])
def test_a_files_time_is_that_of_its_publication_on_every_mount(here, there, way):
    """If it were when a mount first saw it, rsync would take two files of one size for the same."""
    with fairfetch.Job(node=1) as job:
        source = job.store(f"{here.name}/source", np.arange(3), writable=True)
        before = time.time_ns()
        if way == "mount":
            (there / "file").write_bytes(b"new")
        elif way == "seal":
            job.create(f"{here.name}/file", 3, "sealed").seal()
        else:
            job.snapshot({f"{here.name}/file": source})
        after = time.time_ns()
        assert before <= (there / "file").stat().st_mtime_ns <= after
        (there / "file").rename(there / "moved")
    assert (here / "moved").stat().st_mtime_ns == (there / "moved").stat().st_mtime_ns <= after


def test_a_copy_keeps_the_time_that_rsync_gives_it(folder):
    os.utime(folder / "file", (1000, 1000))
    assert (folder / "file").stat().st_mtime == 1000


def test_a_time_that_is_set_shows_at_once_on_every_mount(folder, there):
    other = there / "folder/file"
    published = other.stat().st_ctime_ns
    with open(other, "rb"):
        for time_ns in 0, -5, 1_000_000_007, time.time_ns() + 10**15:
            os.utime(folder / "file", ns=(0, time_ns))
            assert (other.stat().st_mtime_ns, other.stat().st_ctime_ns) == (time_ns, published)
    folder.rename(folder.parent / "moved")
    assert (there / "moved/file").stat().st_mtime_ns == time_ns


def test_a_time_that_is_set_by_name_outlasts_the_writers_close(folder, there):
    (folder / "file").write_bytes(b"old")
    with open(folder / "file", "wb", 0) as file:
        file.write(b"new")
        os.utime(folder / "file", (7000, 7000))
    assert (folder / "file").stat().st_mtime == (there / "folder/file").stat().st_mtime == 7000


def test_a_writer_sees_the_kept_time_until_it_writes(folder):
    os.utime(folder / "file", (1000, 1000))
    with open(folder / "file", "r+b", 0) as file:
        assert os.fstat(file.fileno()).st_mtime == 1000
        file.write(b"new")
        assert os.fstat(file.fileno()).st_mtime > 1000


def test_a_later_writer_sees_the_time_that_another_node_has_set(folder, there):
    with open(folder / "file", "r+b"):
        os.utime(there / "folder/file", (1000, 1000))
        with open(folder / "file", "r+b") as later:
            assert os.fstat(later.fileno()).st_mtime == 1000


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a draft hears of no other's time")
def test_a_writer_sees_the_time_that_another_node_sets(folder, there):
    with open(folder / "file", "r+b") as file:
        os.utime(there / "folder/file", (1000, 1000))
        assert os.fstat(file.fileno()).st_mtime == 1000


def write(path):
    with open(path, "ab") as file:
        file.write(b"more")


def set_time_and_then_write(path):
    with open(path, "ab", 0) as file:
        os.utime(file.fileno(), (3000, 3000))
        file.write(b"more")


def write_and_then_set_time(path):
    with open(path, "wb", 0) as file:
        file.write(b"new")
        os.utime(file.fileno(), (4000, 4000))
        assert os.fstat(file.fileno()).st_mtime == 4000


def open_and_set_time(path):
    with open(path, "ab") as file:
        os.utime(file.fileno(), (5000, 5000))


TIME_CHANGES = [
    write,
    set_time_and_then_write,
    write_and_then_set_time,
    open_and_set_time,
    lambda path: path.exists() and os.utime(path, (6000, 6000)),
    lambda path: path.exists() and os.truncate(path, path.stat().st_size + 1),
    lambda path: path.unlink(missing_ok=True),
    lambda path: output("touch", path),
    lambda path: output("touch", "-a", path),
    lambda path: output("cp", "-p", sys.executable, path),
]


def test_times_are_those_of_a_local_file(here, there, tmp_path):
    def time_of(path):
        found = path.exists() and path.stat().st_mtime_ns
        return "lately" if found > began else found

    began = time.time_ns() - 10**9
    for change in random.Random(1).choices(TIME_CHANGES, k=60):
        for root in here, tmp_path:
            change(root / "file")
        assert time_of(there / "file") == time_of(here / "file") == time_of(tmp_path / "file")


@pytest.mark.skipif(os.getuid() != 0, reason="a remount needs root")
def test_times_and_numbers_outlast_the_kernels_inodes(folder, here):
    paths = [folder, folder / "file", folder / "inner"]
    before = [(path.stat().st_mtime_ns, path.stat().st_ino) for path in paths]
    output("mount", "-i", "-o", "remount,rw", here.parent)  # That drops the cached names.
    assert [(path.stat().st_mtime_ns, path.stat().st_ino) for path in paths] == before


def test_a_listing_has_the_inode_numbers_of_stat(folder, there):
    (there / "folder/unseen").mkdir()
    (there / "folder/unseen file").touch()
    (folder / "inner").rename(folder / "moved")
    (folder / "inner").mkdir()
    with open(folder / "new", "wb"), open(folder / "exclusive", "xb"), open(folder / "file", "wb"):
        listed = {entry.name: entry.inode() for entry in os.scandir(folder)}
        assert listed == {name: (folder / name).stat().st_ino for name in listed}
    assert len(set(listed.values())) == 7


def test_no_file_can_be_executed(folder):
    assert os.access(folder, os.X_OK) and not os.access(folder / "file", os.X_OK)


def test_the_longest_name_is_that_of_pathconf(roots):
    longest = "n" * os.pathconf(roots[0], "PC_NAME_MAX")
    (roots[0] / longest).touch()
    assert error_of((roots[0] / (longest + "n")).touch) == errno.ENAMETOOLONG


@pytest.mark.skipif(os.getuid() != 0, reason="it needs a second user")
def test_other_users_can_only_read(folder, here):
    changes = ["echo >file", "echo >>file", "echo >new", "true <>file", "truncate -s 0 file",
               "touch file", "chmod 0 file", "rm -f file", "mv file new", "mv inner new",
               "mkdir new", "rmdir inner", "test -w file", "test -w ."]
    (folder / "file").write_text("kept")
    before = contents(folder)
    with mounted(options=["--allow-other"]) as (root, _):
        place = {"cwd": root / here.name / "folder", "user": 65534}
        assert output("sh", "-c", "ls; flock -s file cat file", **place) == "file\ninner\nkept"
        for change in changes:
            assert attempt("sh", "-c", change, **place).returncode != 0, change
    assert contents(folder) == before


def test_it_has_free_space(here):
    assert shutil.disk_usage(here).free > 0


def test_a_time_that_is_meant_for_new_bytes_is_not_given_to_the_old(here, there):
    (here / "file").write_bytes(b"old")
    before = (there / "file").stat().st_mtime_ns
    with open(here / "file", "wb", 0) as file:
        file.write(b"new")
        os.utime(here / "file", ns=(7, 7))
        assert (there / "file").stat().st_mtime_ns == before
    assert (there / "file").stat().st_mtime_ns == 7
