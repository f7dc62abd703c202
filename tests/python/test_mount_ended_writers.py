"""Programs that end in an outage, with a file of the mount half written."""

import ctypes
import mmap
import subprocess
import sys

import fairfetch
import pytest
from harness import kill_all, local_cluster, wait_for
from mounts import mounted, needs_shared_mappings, start_agent

pytestmark = pytest.mark.timed


def start_writer(path):
    """It has written a part, and exits with the file open once its input ends."""
    program = f"import os; os.write(os.open('{path}', os.O_WRONLY), b'half'); print(); input()"
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    path.write_bytes(b"old")
    writer = subprocess.Popen([sys.executable, "-uc", program], **pipes)
    writer.stdout.readline()
    return writer


def test_a_writer_that_was_killed_in_an_outage_replaces_no_later_version():
    with local_cluster(), mounted() as (folder, _):
        with start_writer(folder / "file") as writer:
            kill_all("agent")
            writer.kill()
        start_agent(1)
        with fairfetch.Job(node=1) as job:
            job.create("file", 9, "sealed", replace=True).seal()
        start_agent(0)
        assert (folder / "file").read_bytes() == bytes(9)


def test_a_program_that_waits_as_it_exits_can_be_killed(tmp_path):
    log = tmp_path / "log"
    with local_cluster(), log.open("w") as errors, mounted(stderr=errors) as (folder, _):
        writer = start_writer(folder / "file")
        kill_all("agent")
        writer.stdin.close()
        wait_for(lambda: "a program waits" in log.read_text())
        writer.kill()
        writer.wait(31)
        start_agent(0)
        assert (folder / "file").read_bytes() == b"half"


def write_through_a_mapping(path):
    """With no descriptor left open. Gives what unmaps it."""
    libc = ctypes.CDLL(None)
    libc.mmap.restype = ctypes.c_void_p
    with open(path, "w+b", 0) as file:
        file.write(b"old")
        address = libc.mmap(None, 3, mmap.PROT_WRITE, mmap.MAP_SHARED, file.fileno(), None)
    ctypes.memmove(address, b"new", 3)
    return lambda: libc.munmap(ctypes.c_void_p(address), 3)


@needs_shared_mappings
def test_unmounting_publishes_what_was_unmapped_before():
    names = [f"unmapped{number}" for number in range(100)]
    with mounted() as (folder, _):
        for unmap in [write_through_a_mapping(folder / name) for name in names]:
            unmap()
    with fairfetch.Job() as job:
        assert {fairfetch.File(region).read() for region in job.open_many(names)} == {b"new"}


@needs_shared_mappings
@pytest.mark.xfail(strict=True, reason="the kernel doesn't wait for the release of a mapped file")
def test_another_node_reads_what_was_unmapped_before():
    with local_cluster(), mounted() as (folder, _):
        unmap = write_through_a_mapping(folder / "file")
        kill_all("agent")  # That stands for a publication that takes its time.
        unmap()
        start_agent(1)
        with fairfetch.Job(node=1) as job:
            content = fairfetch.File(job.open("file")).read()
        start_agent(0)
    assert content == b"new"
