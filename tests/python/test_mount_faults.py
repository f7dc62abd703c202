"""The mount with no room, with no disks, or in a container."""

import concurrent.futures
import contextlib
import errno
import os
import resource
import shutil
import subprocess
import threading
from pathlib import Path

import fairfetch
import pytest
from harness import FAIRFETCH, attempt, local_cluster, output
from mounts import error_of, mounted, unshared

pytestmark = pytest.mark.timed
MIB = 1 << 20


def cramped_tenant(name):
    return output(FAIRFETCH, "tenant", "add", name, "--quota=4M").split()[-1]


@pytest.fixture
def cramped(tmp_path):
    """A mount with room for 4 MiB, and a file on it."""
    credential = cramped_tenant(tmp_path.name)
    with mounted(FAIRFETCH_CREDENTIAL=credential) as (folder, _):
        (folder / "file").write_bytes(b"old")
        yield folder / "file"


def test_a_write_past_the_quota_is_refused_and_ends_its_draft(cramped):
    first = open(cramped, "ab", 0)
    first.write(b" refused")
    assert error_of(first.truncate, 5 * MIB) == error_of(first.write, b"x") == errno.ENOSPC
    with open(cramped, "ab") as second:
        second.write(b" confirmed")
    moved = cramped.rename(cramped.with_name("moved"))
    assert error_of(first.close) == errno.ENOSPC
    assert moved.read_bytes() == b"old confirmed"


def test_a_refused_write_drops_no_other_writers_change(cramped):
    with open(cramped, "ab", 0) as first, open(cramped, "ab", 0) as second:
        first.write(b" kept")
        assert error_of(second.truncate, 5 * MIB) == errno.ENOSPC
        assert error_of(os.truncate, cramped, 5 * MIB) == errno.ENOSPC
    assert cramped.read_bytes() == b"old kept"


@pytest.fixture
def cramped_twice(tmp_path):
    """A file with room for 4 MiB, on the mounts of two nodes."""
    credential = cramped_tenant(tmp_path.name)
    with contextlib.ExitStack() as stack:
        environment = {"FAIRFETCH_CREDENTIAL": credential, "TMPDIR": str(tmp_path)}
        mounts = [mounted(node, **environment) for node in range(2)]
        paths = [stack.enter_context(mount)[0] / "file" for mount in mounts]
        paths[0].write_bytes(b"old")
        yield paths


@pytest.mark.parametrize("early", [b"", b" early"])
def test_an_append_takes_room_for_another_nodes_larger_version(cramped_twice, early):
    with contextlib.suppress(OSError), open(cramped_twice[0], "ab", 0) as file:
        file.write(early)
        cramped_twice[1].write_bytes(bytes(5 * MIB // 2))
        error = error_of(file.write, b" late")
    assert error == errno.ENOSPC


@pytest.mark.parametrize("writes_again", [False, True])
def test_a_written_append_outlasts_the_files_growth(cramped_twice, tmp_path, writes_again):
    file = open(cramped_twice[0], "ab", 0)
    file.write(b"line")
    cramped_twice[1].write_bytes(bytes(5 * MIB // 2))
    if writes_again:
        assert error_of(file.write, b"refused") == errno.ENOSPC
    assert error_of(file.close) == errno.ENOSPC
    assert cramped_twice[1].read_bytes() == bytes(5 * MIB // 2)
    [kept] = tmp_path.glob("fairfetch-unfinished-*")
    assert kept.read_bytes().endswith(b"line")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no job can ask for its quota")
def test_its_free_space_is_within_the_quota(cramped):
    assert shutil.disk_usage(cramped).free <= 4 * MIB


def test_what_has_been_written_keeps_its_room(cramped):
    with open(cramped, "wb", 0) as first:
        for _ in range(60):
            first.write(bytes(MIB // 16))
        assert error_of(cramped.with_name("other").write_bytes, bytes(MIB)) == errno.ENOSPC
    assert cramped.stat().st_size == 60 * MIB // 16


def test_a_shells_refused_rewrite_leaves_the_old_version(cramped):
    assert attempt("sh", "-c", 'head -c 8M /dev/zero > "$0"', cramped).returncode != 0
    assert cramped.read_bytes() == b"old"


@pytest.fixture
def cramped_locally(tmp_path):
    """A local folder with room for 4 MiB."""
    with small_disk(tmp_path, "4M") as folder:
        yield folder


def test_a_refused_rewrite_like_polars_does_no_worse_than_a_local_disk(cramped, cramped_locally):
    """Polars empties and closes the file before it opens it again to write."""
    def outcome(path):
        path.write_bytes(b"old")
        open(path, "wb").close()
        return error_of(path.write_bytes, bytes(8 * MIB)), path.read_bytes().rstrip(b"\0")

    assert outcome(cramped) == outcome(cramped_locally / "file") == (errno.ENOSPC, b"")
    assert cramped.read_bytes() == b""  # It has no part of the new version either.


@contextlib.contextmanager
def small_disk(place, size):
    small = unshared("--mount", "sh", "-c", 'mount -t tmpfs -o "size=$1" none "$0" && echo && cat')
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen([*small, place, size], **pipes) as holder:
        assert holder.stdout.readline()
        yield Path(f"/proc/{holder.pid}/root{place}")


def test_a_hole_takes_its_room_in_tmpdir(tmp_path):
    with small_disk(tmp_path, "1M") as disk, mounted(TMPDIR=str(disk)) as (folder, _):
        with open(folder / "sparse", "wb", 0) as file:
            assert error_of(file.truncate, 2 * MIB) == errno.ENOSPC
            assert error_of(os.pwrite, file.fileno(), b"x", 2 * MIB) == errno.ENOSPC


def test_files_are_found_while_the_mount_has_all_the_regions_open_that_it_may():
    most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    if most < 5000:
        pytest.skip("it needs 5,000 descriptors")
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    names = [f"many/{number}" for number in range(4200)]
    with fairfetch.Job() as job:
        for half in names[::2], names[1::2]:
            regions = job.create_many(dict.fromkeys(half, 0))
            job.publish_many(regions)
            for region in regions:
                region.close()
    with mounted() as (folder, _), contextlib.ExitStack() as files:
        for name in names[-700:]:  # Idle ones must give their handles up.
            (folder / name).stat()
        for name in names[:3450]:
            files.enter_context(open(folder / name, "rb", 0))
        with pytest.raises(OSError, match="Too many open files in system"):
            for name in names[3450:]:
                files.enter_context(open(folder / name, "rb", 0))
        assert error_of(open, folder / "many/new", "wb") == errno.ENFILE
        assert (folder / names[-1]).stat().st_size == 0
        assert error_of(os.stat, folder / "many/none") == errno.ENOENT


def test_syncs_fail_while_a_renamed_file_cannot_reach_the_disks():
    with local_cluster(), mounted() as (folder, _), fairfetch.Job(node=1) as job:
        for disk in list(Path(os.environ["FAIRFETCH_DIR"]).glob("server-*.sealed")):
            disk.rename(disk.with_suffix(".gone"))
            disk.touch()
        with open(folder / "file", "wb", 0) as file:
            file.write(b"data")
            os.close(os.dup(file.fileno()))
            job.rename("file", "moved")
            assert error_of(os.fsync, file) == errno.EIO
        assert "Input/output error" in attempt("sync", folder).stderr


def test_replacing_a_synced_file_fails_while_the_disks_are_out_of_reach():
    with local_cluster(), mounted() as (folder, _):
        (folder / "file").write_bytes(b"old")
        output(FAIRFETCH, "sync")
        for disk in list(Path(os.environ["FAIRFETCH_DIR"]).glob("server-*.sealed")):
            disk.rename(disk.with_suffix(".gone"))
            disk.touch()
        (folder / "other").write_bytes(b"new")
        for command in "cp", "mv":
            assert "Input/output error" in attempt(command, "other", "file", cwd=folder).stderr
        assert (folder / "file").read_bytes() == b"old"


@pytest.fixture
def contained():
    """A file on a mount that has a PID namespace of its own."""
    with mounted(before=unshared("--pid", "--fork")) as (folder, process):
        (folder / "contained").write_bytes(b"whole")
        yield folder / "contained"
        output("fusermount3", "-uz", folder)
        process.wait()


def test_callers_outside_its_pid_namespace_meet_whole_versions(contained):
    def rewrite():
        for _ in range(60):
            path.write_bytes(b"whole")

    def read():
        while not writer.done():
            assert path.stat().st_size == 5 and path.read_bytes() == b"whole"

    path = contained
    with concurrent.futures.ThreadPoolExecutor() as threads:
        writer = threads.submit(rewrite)
        for each in writer, threads.submit(read), threads.submit(read):
            each.result()
    with open(path, "rb") as file:
        assert os.fstat(file.fileno()) == path.stat()


def race(seconds, *steps):
    """Repeats each step on a thread of its own, until one raises or the time has passed."""
    def repeat(step):
        while not ended.is_set():
            step()

    ended = threading.Event()
    with concurrent.futures.ThreadPoolExecutor(len(steps)) as threads:
        runs = [threads.submit(repeat, step) for step in steps]
        concurrent.futures.wait(runs, seconds, concurrent.futures.FIRST_EXCEPTION)
        ended.set()
    for run in runs:
        run.result()


def look_beside_openings(path, seconds, content):
    def look():
        assert path.stat().st_size == len(content) and path.read_bytes() == content

    race(seconds, lambda: open(path, "r+b").close(), look, look)


def test_one_of_them_that_opens_to_read_and_write_disturbs_no_other(contained):
    with open(contained, "ab", 0) as file:
        file.write(b" and more")
        look_beside_openings(contained, 3, b"whole")


def test_several_of_them_that_read_and_write_show_readers_no_unpublished_bytes(contained):
    with open(contained, "a+b", 0) as file:
        file.write(b" and more")
        open(contained, "r+b").close()
        look_beside_openings(contained, 60, b"whole")
    with open(contained, "wb", 0) as file:
        file.write(b"half")
        assert contained.read_bytes() == b"whole and more"


def test_none_of_them_renames_a_file_that_is_being_rewritten(contained):
    with open(contained, "wb", 0) as file:
        file.write(b"half")
        assert "busy" in attempt("mv", contained, contained.with_name("moved")).stderr
        assert contained.read_bytes() == b"whole"


def test_a_file_keeps_its_room_through_its_close(cramped, tmp_path):
    """A lower quota stands for a job that takes whatever room comes free."""
    with open(cramped, "wb", 0) as file:
        for _ in range(2):
            file.write(bytes(100_000))
        output(FAIRFETCH, "tenant", "set", tmp_path.name, "--quota=64K")
    assert cramped.stat().st_size == 200_000
