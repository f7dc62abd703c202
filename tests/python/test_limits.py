"""Commands and Python programs at a limit on their memory or descriptors."""

import json
import sys

import pytest
from harness import FAIRFETCH, attempt, local_cluster, output
from test_run import RUN
from test_run import pytestmark as needs_run

pytestmark = pytest.mark.timed


def running():
    result = attempt(FAIRFETCH, "status", "--json")
    return json.loads(result.stdout)["processes"] if result.returncode == 0 else []


def test_a_stop_that_lacks_descriptors_does_not_pass_for_done():
    with local_cluster():
        for most in range(4, 32):
            result = attempt("prlimit", f"--nofile={most}", FAIRFETCH, "cluster", "down")
            if result.returncode == 0:
                break
        assert result.returncode == 0 and running() == []


def test_a_command_that_can_start_no_thread_names_the_limits():
    limits = f"--stack={1 << 30}", f"--data={1 << 29}"
    result = attempt("prlimit", *limits, FAIRFETCH, "cluster", "start", "server", 0)
    assert result.returncode == 1 and "raise the limit on threads" in result.stderr


@pytest.mark.parametrize("role", ["server", "agent", "controller"])
def test_a_daemon_starts_with_a_small_stack(role):
    output(FAIRFETCH, "cluster", "stop", role, 0)
    try:
        output("prlimit", f"--stack={256 << 10}", FAIRFETCH, "cluster", "start", role, 0)
    finally:
        attempt(FAIRFETCH, "cluster", "start", role, 0)


def test_a_threads_first_failure_may_come_when_the_heap_is_used_up():
    program = """if True:
    import ctypes, os, resource, fairfetch
    from fairfetch._core.abi import Status, lib
    job = fairfetch.Job()
    region = job.create("own", 4096, "private")
    region.read(0)
    malloc, remove, handle = ctypes.CDLL(None).malloc, lib.ff_delete, job._handle
    malloc.restype = ctypes.c_void_p
    resource.setrlimit(resource.RLIMIT_DATA, (4096, resource.RLIM_INFINITY))
    for size in range(2048, 0, -8):
        while malloc(size):
            pass
    os._exit(remove(handle, b"a name that needs the heap") != Status.LIMIT)"""
    output(sys.executable, "-c", program)


def test_a_mapping_pages_on_with_the_memory_that_it_has():
    program = """if True:
    import os, resource, fairfetch
    array = fairfetch.map_private(1 << 20, "i8", local_bytes=2 << 20).array
    array[:] = 1
    resource.setrlimit(resource.RLIMIT_DATA, (4096, resource.RLIM_INFINITY))
    array += 1
    os._exit(not array.min() == array.max() == 2)"""
    output(sys.executable, "-c", program)


@needs_run
def test_a_program_under_run_may_try_to_fork_when_its_heap_is_used_up():
    program = """if True:
    import ctypes, os, resource
    libc = ctypes.CDLL(None)
    malloc, fork = libc.malloc, libc.fork
    malloc.restype = ctypes.c_void_p
    resource.setrlimit(resource.RLIMIT_DATA, (4096, resource.RLIM_INFINITY))
    for size in range(2048, 0, -8):
        while malloc(size):
            pass
    fork()
    os._exit(0)"""
    output(*RUN, "--", sys.executable, "-c", program)
