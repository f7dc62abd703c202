"""On the mount, Parquet files are read through the kernel's page cache."""

import concurrent.futures
import ctypes
import errno
import fcntl
import io
import mmap
import os
import random
import signal
import subprocess
import sys
import threading
from pathlib import Path

import duckdb
import fairfetch
import numpy as np
import polars
import pyarrow.parquet
import pytest
from harness import FAIRFETCH, attempt, first, kill_all, local_cluster, output, wait_for
from mounts import error_of, mounted

PAGE = mmap.PAGESIZE


def parquet(rows, group_rows, seed=0):
    rng, file = np.random.default_rng(seed), io.BytesIO()
    limits = {"few": 9, "price": 1 << 20, "many": 1 << 62}
    table = pyarrow.table({name: rng.integers(most, size=rows) for name, most in limits.items()})
    pyarrow.parquet.write_table(table, file, group_rows, use_dictionary=["few"])
    return file.getvalue()


def cached_pages(path):
    with open(path, "rb") as file, mmap.mmap(file.fileno(), 0, mmap.MAP_PRIVATE) as view:
        flags = np.zeros(-(-len(view) // PAGE), np.uint8)
        start = ctypes.addressof(ctypes.c_char.from_buffer(view))
        words = map(ctypes.c_size_t, (start, len(view), flags.ctypes.data))
        assert ctypes.CDLL(None).mincore(*words) == 0
    return set(np.flatnonzero(flags & 1).tolist())


def read_at_random(folder, contents, seed, steps=300):
    rng = random.Random(seed)
    for _ in range(steps):
        name, content = rng.choice(list(contents.items()))
        begin, length = rng.randrange(len(content)), rng.randint(1, 2 << rng.randrange(20))
        with open(folder / name, "rb", 0) as file:
            if rng.random() < 0.3:
                os.posix_fadvise(file.fileno(), begin, length, os.POSIX_FADV_WILLNEED)
            if rng.random() < 0.05:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            if rng.random() < 0.3:
                with mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as view:
                    found = view[begin:begin + length]
            else:
                found = os.pread(file.fileno(), length, begin)
        assert found == content[begin:begin + length]


def start(*daemon):
    wait_for(lambda: attempt(FAIRFETCH, "cluster", "start", *daemon).returncode == 0)


def test_random_reads_in_many_threads_give_a_local_files_bytes(here, there):
    wanted = [parquet(1, 1), parquet(3000, 10), parquet(900_000, 20_000), parquet(900_000, 1 << 20)]
    wanted += [b"x", random.Random(1).randbytes(3_000_001), wanted[2][5000:], wanted[2][:-1]]
    contents = {f"{number}.parquet": content for number, content in enumerate(wanted)}
    for name, content in contents.items():
        (there / name).write_bytes(content)
    with concurrent.futures.ThreadPoolExecutor(8) as threads:
        list(threads.map(lambda seed: read_at_random(here, contents, seed), range(8)))
    assert {name: (here / name).read_bytes() for name in contents} == contents


def test_each_engine_sums_more_than_is_local(here, there):
    contents = [parquet(400_000, 100_000, seed) for seed in range(8)]
    for number, content in enumerate(contents):
        (there / f"{number}.parquet").write_bytes(content)
    tables = [pyarrow.parquet.read_table(io.BytesIO(content)) for content in contents]
    expected = sum(int(np.sum(table["price"])) for table in tables)
    for _ in range(2):
        query = f"select sum(price), max(many) from '{here}/*.parquet'"
        assert duckdb.sql(query).fetchone()[0] == expected
        assert polars.read_parquet(here / "*.parquet")["price"].sum() == expected
        assert np.sum(pyarrow.parquet.read_table(here)["price"]) == expected


def test_a_read_brings_the_rest_of_its_chunk_and_no_more(here, there):
    (there / "a.parquet").write_bytes(content := parquet(60_000, 20_000))
    chunk = pyarrow.parquet.read_metadata(io.BytesIO(content)).row_group(1).column(1)
    begin, end = chunk.data_page_offset, chunk.data_page_offset + chunk.total_compressed_size
    with open(here / "a.parquet", "rb", 0) as file:
        assert os.pread(file.fileno(), 10, begin) == content[begin:begin + 10]
    assert cached_pages(here / "a.parquet") == set(range(begin // PAGE, end // PAGE + 1))


def test_its_pages_take_the_local_bytes_that_other_files_leave():
    with mounted(local="4M") as (folder, _):
        (path := folder / "shared.parquet").write_bytes(content := parquet(900_000, 20_000))
        (other := folder / "other").write_bytes(bytes(20 << 20))
        wait_for(lambda: path.read_bytes() == content and len(cached_pages(path)) * PAGE > 3 << 20)
        wait_for(lambda: len(cached_pages(path)) * PAGE <= 15 << 18)
        wait_for(lambda: other.read_bytes() and len(cached_pages(path)) * PAGE <= 1 << 20)


def test_cached_pages_stay_with_their_version(here, there):
    (there / "a.parquet").write_bytes(old := parquet(20_000, 5000, 1))
    with open(here / "a.parquet", "rb", 0) as early:
        assert early.readall() == old
        for seed, folder in enumerate([there, here], 2):
            (folder / "a.parquet").write_bytes(new := parquet(20_000, 5000, seed))
            assert (here / "a.parquet").read_bytes() == new
        assert os.pread(early.fileno(), len(old), 0) == old


@pytest.mark.parametrize("lock", [fcntl.flock, fcntl.lockf])
def test_a_locks_holder_gets_no_cached_page_of_an_old_version(here, there, lock):
    (there / "a.parquet").write_bytes(b"old")
    with open(here / "a.parquet", "rb", 0) as file, open(here / "a.parquet", "rb", 0) as other:
        assert file.read() == b"old"
        (there / "a.parquet").write_bytes(b"new")
        lock(file, fcntl.LOCK_SH)
        assert attempt("cat", stdin=other).stdout == "old"
        assert error_of(os.pread, file.fileno(), 1, 0) == errno.ESTALE
        lock(file, fcntl.LOCK_UN)
        assert os.pread(file.fileno(), 3, 0) == b"old"


def test_a_locks_holder_gets_no_old_page_through_another_descriptor(here):
    (here / "a.parquet").write_bytes(b"old")
    with open(here / "a.parquet", "rb", 0) as early:
        assert early.read() == b"old"
        (here / "a.parquet").write_bytes(b"new")
        with open(here / "a.parquet", "r+b", 0) as late:
            fcntl.lockf(late, fcntl.LOCK_EX)
            assert error_of(os.pread, early.fileno(), 1, 0) == errno.ESTALE
            late.write(b"3rd")
            with open(here / "a.parquet", "rb", 0) as last:
                assert error_of(last.read, 1) == errno.ESTALE


def splice(file):
    """The first bytes, or the errno."""
    out, into = os.pipe()
    try:
        return os.read(out, os.sendfile(into, file.fileno(), 0, 3))
    except OSError as error:
        return error.errno
    finally:
        os.close(out)
        os.close(into)


@pytest.mark.parametrize("name", ["a.parquet", "a"])
@pytest.mark.parametrize("waits", [False, True])
def test_a_locks_holder_splices_and_maps_no_page_of_an_old_version(here, name, waits):
    (here / name).write_bytes(b"old")
    with open(here / name, "rb", 0) as first, open(here / name, "rb", 0) as second:
        with concurrent.futures.ThreadPoolExecutor() as threads:
            fcntl.flock(first, fcntl.LOCK_EX)
            locking = waits and threads.submit(fcntl.flock, second, fcntl.LOCK_EX)
            assert splice(first) == b"old"
            (here / name).write_bytes(b"new")
            fcntl.flock(first, fcntl.LOCK_UN)
            locking.result() if waits else fcntl.flock(second, fcntl.LOCK_EX)
        assert splice(second) != b"old"
        program = "import mmap; mmap.mmap(0, 0, prot=mmap.PROT_READ)[0]"
        assert attempt(sys.executable, "-c", program, stdin=second).returncode == -signal.SIGBUS


@pytest.mark.timed
@pytest.mark.parametrize("name", ["a.parquet", "a"])
@pytest.mark.parametrize("is_deleted", [False, True])
def test_the_kernel_loses_the_pages_of_a_file_that_may_not_be_read(tmp_path, name, is_deleted):
    credential = output(FAIRFETCH, "tenant", "add", tmp_path.name).split()[-1]
    with mounted(FAIRFETCH_CREDENTIAL=credential) as (folder, _):
        (folder / name).write_bytes(b"old")
        with open(folder / name, "rb", 0) as file, fairfetch.Job(credential=credential) as job:
            assert splice(file) == b"old"
            if is_deleted:
                job.delete(name)
            else:
                output(FAIRFETCH, "tenant", "set", tmp_path.name, "--new-credential")
            wait_for(lambda: splice(file) != b"old")


def test_a_deleted_file_gives_no_cached_page(here, there):
    (there / "a.parquet").write_bytes(parquet(60_000, 20_000))
    with open(here / "a.parquet", "rb", 0) as file, fairfetch.Job() as job:
        assert file.read(4) == b"PAR1"
        os.utime(file.name)
        os.stat(file.name)
        job.delete(f"{here.name}/a.parquet")
        os.fstat(file.fileno())
        assert error_of(os.pread, file.fileno(), 4, 0) == errno.ESTALE
    assert not (here / "a.parquet").exists()


@pytest.mark.timed
def test_a_file_gives_no_cached_page_once_its_credential_has_changed():
    credential = output(FAIRFETCH, "tenant", "add", "analyst").split()[-1]
    with mounted(FAIRFETCH_CREDENTIAL=credential) as (folder, _):
        (folder / "a.parquet").write_bytes(b"old")
        with open(folder / "a.parquet", "rb", 0) as file:
            assert file.read(3) == b"old"
            os.stat(file.name)
            output(FAIRFETCH, "tenant", "set", "analyst", "--new-credential")
            assert error_of(os.pread, file.fileno(), 3, 0) in (errno.EACCES, errno.ESTALE)


@pytest.mark.timed
def test_reads_in_many_threads_are_right_while_a_server_and_the_agent_die():
    contents = {f"{seed}.parquet": parquet(400_000, 20_000, seed) for seed in range(4)}
    with local_cluster(servers=3), mounted(local="4M") as (folder, _):
        for name, content in contents.items():
            (folder / name).write_bytes(content)

        def read(seed):
            while not has_ended.is_set():
                name, content = list(contents.items())[(seed := seed + 1) % len(contents)]
                try:
                    assert (folder / name).read_bytes() == content
                except OSError as error:
                    assert error.errno == errno.EIO

        has_ended = threading.Event()
        with concurrent.futures.ThreadPoolExecutor(6) as threads:
            readers = threads.map(read, range(6))
            try:
                os.kill(first("server"), signal.SIGKILL)
                read_at_random(folder, contents, 1, 50)
                kill_all("agent")
                start("agent", 0)
                read_at_random(folder, contents, 2, 50)
            finally:
                has_ended.set()
            list(readers)


@pytest.mark.timed
def test_reads_outlast_their_agent_and_lost_data_is_an_error():
    contents = {"a.parquet": parquet(900_000, 20_000)}
    with local_cluster(slowdown=2), mounted(local="2M") as (folder, _):
        (folder / "a.parquet").write_bytes(content := contents["a.parquet"])
        read_at_random(folder, contents, 1, 50)
        kill_all("agent")
        start("agent", 0)
        read_at_random(folder, contents, 2, 50)
        kill_all("server")
        for disk in Path(os.environ["FAIRFETCH_DIR"]).glob("server-*.sealed"):
            disk.rename(disk.with_suffix(".destroyed"))
        for server in 0, 1:
            start("server", server)
        with open(folder / "a.parquet", "rb") as file:
            assert error_of(file.read, len(content)) == errno.EIO


@pytest.mark.timed
@pytest.mark.skipif(os.getuid() != 0, reason="it needs root, or else fusectl")
@pytest.mark.parametrize("ending", [signal.SIGKILL, signal.SIGTERM])
def test_a_mount_that_ends_while_it_pushes_pages_leaves_nobody_waiting(ending):
    script = """if True:
        import concurrent.futures, os, random, sys
        file = os.open(sys.argv[1], os.O_RDONLY)
        def read(seed):
            rng = random.Random(seed)
            while os.pread(file, 1, rng.randrange(1 << 18)):
                os.posix_fadvise(file, 0, 0, os.POSIX_FADV_DONTNEED)
        with concurrent.futures.ThreadPoolExecutor(16) as threads:
            threads.map(read, range(16))
            print(flush=True)
    """
    for _ in range(5):
        with mounted() as (folder, process):
            (folder / "busy.parquet").write_bytes(bytes(1 << 18))
            command = [sys.executable, "-c", script, folder / "busy.parquet"]
            with subprocess.Popen(command, stdout=subprocess.PIPE) as reader:
                assert reader.stdout.readline()
                process.send_signal(ending)
                process.wait(60)
                reader.wait(60)
