"""`fairfetch mount`, on two nodes."""

import concurrent.futures
import errno
import mmap
import os
import random
import resource
import shutil
import signal
import subprocess
from pathlib import Path

import fairfetch
import numpy as np
import pytest
from harness import FAIRFETCH, attempt, kill_all, local_cluster, output, wait_for
from mounts import contents, error_of, mounted


@pytest.mark.parametrize("size", [0, 1, 4096, 5_000_001])
def test_a_closed_file_is_a_sealed_region(here, there, size):
    content = random.randbytes(size)
    (here / "a b é").write_bytes(content)
    assert (there / "a b é").stat().st_size == size
    assert (there / "a b é").read_bytes() == content
    with fairfetch.Job() as job:
        assert job.open(f"{here.name}/a b é").kind == "sealed"


def test_random_changes_match_a_local_disk(here, there, tmp_path):
    def patch(path, _, number):
        with open(path, "r+b") as file:
            file.seek(number)
            file.write(b"patch")
            file.seek(0)
            return file.read()

    def append(path, _, number):
        with open(path, "ab") as file:
            file.write(b"%d" % number)

    def outcome(change, root, first, second, number):
        try:
            return change(root / first, root / second, number)
        except OSError as error:
            return error.errno

    changes = [
        patch,
        append,
        lambda path, _, number: path.write_bytes(b"%d" % number * 999),
        lambda path, _, number: os.truncate(path, number),
        lambda path, *_: path.touch(exist_ok=False),
        lambda path, *_: path.unlink(),
        lambda path, *_: path.mkdir(),
        lambda path, *_: path.rmdir(),
        lambda path, other, _: path.is_file() and os.rename(path, other),
    ]
    rng = random.Random(1)
    for turn in range(1, 301):
        paths = ["/".join(rng.choices("abc", k=rng.randint(1, 2))) for _ in range(2)]
        change, step = rng.choice(changes), (*paths, rng.randrange(9000))
        changer, reader = rng.sample([here, there], 2)
        assert outcome(change, changer, *step) == outcome(change, tmp_path, *step)
        assert turn % 15 or contents(reader) == contents(tmp_path)


@pytest.mark.parametrize("is_replaced_there", [False, True])
def test_an_open_file_keeps_its_version(here, there, is_replaced_there):
    path = (there if is_replaced_there else here) / "file"
    path.write_bytes(b"old" * 5000)
    with open(here / "file", "rb", 0) as old, mmap.mmap(old.fileno(), 0, mmap.MAP_PRIVATE) as view:
        path.write_bytes(b"new")
        assert (here / "file").read_bytes() == b"new"
        assert os.fstat(old.fileno()).st_size == 15000
        assert old.read() == view[:] == b"old" * 5000


def test_readers_meet_whole_versions_while_writers_race(here, there):
    def write(path, byte):
        for _ in range(30):
            path.write_bytes(bytes([byte]) * 10_000 * byte)

    write(here / "file", 1)
    with concurrent.futures.ThreadPoolExecutor() as threads:
        writers = [threads.submit(write, at / "file", byte) for at, byte in [(here, 2), (there, 3)]]
        while not all(writer.done() for writer in writers):
            content = (here / "file").read_bytes()
            assert content == content[:1] * 10_000 * content[0]
    for writer in writers:
        writer.result()


def test_each_close_and_fsync_publishes_and_the_handle_stays_writable(here, there):
    with open(here / "log", "wb", 0) as file:
        file.write(b"a")
        assert (os.listdir(here), os.listdir(there)) == (["log"], [])
        os.close(os.dup(file.fileno()))
        assert (there / "log").read_bytes() == b"a"
        file.write(b"b")
        os.fsync(file)
        assert (there / "log").read_bytes() == b"ab"
        os.rename(here / "log", here / "moved")
        file.write(b"c")
    assert (os.listdir(there), (there / "moved").read_bytes()) == (["moved"], b"abc")


def test_a_file_that_loses_its_name_while_written_stays_gone(here, there):
    with open(here / "gone", "w+b", 0) as gone, open(here / "target", "wb", 0) as replaced:
        os.unlink(here / "gone")
        (here / "source").write_bytes(b"kept")
        os.rename(here / "source", here / "target")
        for file in gone, replaced:
            file.write(b"late")
        assert os.pread(gone.fileno(), 9, 0) == b"late"
    assert (os.listdir(there), (there / "target").read_bytes()) == (["target"], b"kept")


@pytest.mark.parametrize("is_unlinked_there", [False, True])
def test_open_files_outlive_their_name(here, there, is_unlinked_there):
    path = (there if is_unlinked_there else here) / "file"
    path.write_bytes(b"old")
    with open(here / "file", "rb") as old:
        path.write_bytes(b"new")
        with open(here / "file", "rb") as new:
            path.unlink()
            assert not (here / "file").exists() and os.listdir(here) == []
            assert (old.read(), new.read()) == (b"old", b"new")


def test_every_writer_of_a_file_loses_its_name(here, there):
    (there / "file").write_bytes(b"first")
    with open(here / "file", "ab") as early:
        (there / "file").write_bytes(b"second")
        (here / "file").write_bytes(b"third")
        (here / "file").unlink()
        early.write(b"late")
    assert os.listdir(there) == []


def test_a_descriptors_name_never_leads_to_another_file(here, there):
    (there / "file").write_bytes(b"old")
    with open(here / "file", "rb") as old:
        alias = f"/proc/self/fd/{old.fileno()}"
        (there / "file").write_bytes(b"new")
        assert error_of(os.truncate, alias, 0) == error_of(open, alias, "wb") == errno.ESTALE
    assert (there / "file").read_bytes() == b"new"
    (there / "file").unlink()
    assert not (here / "file").exists()


def test_renaming_a_file_to_itself_while_it_is_replaced(here, there):
    (here / "file").touch()
    with open(here / "file", "ab"), concurrent.futures.ThreadPoolExecutor() as threads:
        writer = threads.submit(lambda: [(there / "file").write_bytes(b"new") for _ in range(50)])
        while not writer.done():
            os.rename(here / "file", here / "file")
    assert (here / "file").read_bytes() == b"new"


def test_folders_that_only_names_imply(here, there):
    with fairfetch.Job() as job:
        for name in "a/b/one", "a/b/two":
            job.store(f"{here.name}/{name}", np.arange(5))
    assert np.load(there / "a/b/two").tolist() == [0, 1, 2, 3, 4]
    shutil.move(here / "a", here / "c")
    assert sorted(map(str, contents(there))) == ["c", "c/b", "c/b/one", "c/b/two"]


def test_a_writable_region_is_read_as_it_is_now_and_not_written(here):
    with fairfetch.Job() as job:
        table = job.store(f"{here.name}/table", np.zeros(3), writable=True)
        for value in 1, 2:
            table[0] = value
            assert np.load(here / "table").tolist() == [value, 0, 0]
        assert error_of(open, here / "table", "wb") == errno.EACCES
        assert error_of(os.truncate, here / "table", 0) == errno.EACCES


def resident_kib(name):
    with open("/proc/self/smaps") as maps:
        return int(maps.read().partition(name)[2].partition("Rss:")[2].split()[0])


def test_mapped_pages_stay_within_the_local_bytes(here):
    np.save(here / "array.npy", np.arange(2_000_000))
    array = np.load(here / "array.npy", mmap_mode="c")
    assert array.sum() == 1_999_999_000_000
    wait_for(lambda: resident_kib("array.npy") <= 2048)


def test_files_that_were_opened_ahead_are_as_fresh_as_any(here, there):
    expected = {f"{number:02}": str(number).encode() for number in range(40)}
    for name, content in expected.items():
        (there / name).write_bytes(content)
    rng = random.Random(1)
    for name in sorted(expected):
        later, other = rng.sample(sorted(expected), 2)
        if rng.random() < 0.2:
            (there / later).rename(there / other)
            expected[other] = expected.pop(later)
        else:
            (there / later).write_bytes(content := rng.randbytes(9))
            expected[later] = content
        path = here / name
        assert (path.read_bytes() if path.exists() else None) == expected.get(name)
    assert {path.name: path.read_bytes() for path in here.iterdir()} == expected


def test_advice_changes_no_read_and_no_mapping(here):
    (here / "file").write_bytes(content := random.randbytes(1_500_001))
    with open(here / "file", "rb", 0) as file:
        view = mmap.mmap(file.fileno(), 0, mmap.MAP_PRIVATE)
        assert file.read(10) == content[:10]
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_WILLNEED)
        assert file.readall() == content[10:]
        with view:
            view.madvise(mmap.MADV_WILLNEED)
            assert view[:] == content


def test_close_reports_a_failure_and_the_old_version_stays():
    with local_cluster("--capacity", "16M"), mounted() as (folder, _):
        (folder / "file").write_bytes(b"old")
        assert error_of((folder / "file").write_bytes, bytes(64 << 20)) == errno.ENOSPC
        assert (folder / "file").read_bytes() == b"old"
        with open(folder / "file", "ab") as file:
            file.write(b"er")
        assert (folder / "file").read_bytes() == b"older"


@pytest.mark.parametrize("before", [b"", b"o" * 20_000], ids=["new", "overwritten"])
def test_a_write_that_runs_out_of_room_leaves_only_what_it_reports(before):
    with mounted() as (folder, process), open(folder / "cramped", "w+b", 0) as file:
        file.write(before)
        usual = resource.prlimit(process.pid, resource.RLIMIT_FSIZE)
        resource.prlimit(process.pid, resource.RLIMIT_FSIZE, (10_000, usual[1]))
        written = 0
        with pytest.raises(OSError, match="too large"):
            while True:
                written += os.pwrite(file.fileno(), b"n" * 20_000, written)
        resource.prlimit(process.pid, resource.RLIMIT_FSIZE, usual)
        file.truncate(30_000)
        os.fsync(file)
        expected = (b"n" * written + before[written:]).ljust(30_000, b"\0")
        assert (folder / "cramped").read_bytes() == expected


def test_a_replaced_credential_opens_no_file_that_it_has_opened_before():
    credential = output(FAIRFETCH, "tenant", "add", "leaver").split()[-1]
    with mounted(FAIRFETCH_CREDENTIAL=credential) as (folder, _):
        (folder / "file").write_bytes(b"secret")
        assert (folder / "file").read_bytes() == b"secret"
        output(FAIRFETCH, "tenant", "set", "leaver", "--new-credential")
        assert error_of(os.stat, folder / "file") == errno.EACCES


@pytest.mark.timed
def test_it_outlasts_its_agent_and_lost_data_is_an_error():
    def restart(*daemon):
        wait_for(lambda: attempt(FAIRFETCH, "cluster", "start", *daemon).returncode == 0)

    content = random.randbytes(20 << 20)
    with local_cluster(slowdown=2), mounted(local="2M") as (folder, _):
        (folder / "file").write_bytes(content)
        with open(folder / "file", "rb", 0) as file:
            kill_all("agent")
            restart("agent", 0)
            assert file.read(1 << 20) == content[:1 << 20]
            assert os.listdir(folder) == ["file"]
            kill_all("server")
            for disk in Path(os.environ["FAIRFETCH_DIR"]).glob("server-*.sealed"):
                disk.rename(disk.with_suffix(".destroyed"))
            for server in 0, 1:
                restart("server", server)
            assert error_of(os.pread, file.fileno(), 100, 19 << 20) == errno.EIO


@pytest.mark.timed
def test_it_takes_the_place_of_a_killed_mount_that_has_stayed():
    with mounted() as (folder, process):
        with open(f"/proc/{process.pid}/task/{process.pid}/children") as children:
            os.kill(int(children.read()), signal.SIGKILL)  # The process that would remove it.
        process.kill()
        process.wait()
        assert error_of(os.listdir, folder) == errno.ENOTCONN
        with subprocess.Popen(process.args) as second:
            wait_for(lambda: os.path.ismount(folder) or second.poll() is not None)
            second.terminate()
        assert second.returncode == 0


@pytest.mark.timed
def test_its_ends(tmp_path):
    with mounted() as (folder, process):
        stranger = attempt("ls", folder, user=65534) if os.getuid() == 0 else None
        assert stranger is None or "Permission denied" in stranger.stderr
    assert process.returncode == 0
    with mounted() as (folder, process):
        process.kill()
    (tmp_path / "file").touch()
    for place, words in (tmp_path, "it is not empty"), (tmp_path / "none", "No such file"):
        assert words in attempt(FAIRFETCH, "mount", place, "--local", "8M").stderr
