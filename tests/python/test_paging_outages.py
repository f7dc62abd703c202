"""A paged program while part of its cluster is down."""

import contextlib
import os
import resource
import signal
import subprocess
import time
from typing import Iterator

import pytest
from harness import BIN, FAIRFETCH, attempt, first, local_cluster, output
from test_run import FAR_PROGRAM, RUN, start_waiting
from test_run import pytestmark as needs_privilege
from test_same_result import needs_plain_build

pytestmark = pytest.mark.timed


@contextlib.contextmanager
def mapping_program(case: str) -> "Iterator[subprocess.Popen[bytes]]":
    """It must end well once its input has."""
    pipe = subprocess.PIPE
    command = [BIN / "mapping_program", case]
    with local_cluster(), subprocess.Popen(command, stdin=pipe, stdout=pipe, stderr=pipe) as run:
        try:
            assert run.stdout.readline() == b"ready\n"
            yield run
            _, errors = run.communicate(timeout=150)
            assert run.returncode == 0, errors
        finally:
            run.kill()


def test_the_loss_of_one_of_two_servers_only_delays_it() -> None:
    with mapping_program("rewrites") as program:
        os.kill(first("server"), signal.SIGKILL)
        assert b"waits until the cluster takes writes again" in program.stderr.readline()
        output(FAIRFETCH, "cluster", "start", "server", 0)


@needs_privilege
def test_a_child_outlives_a_parent_that_ends_during_a_slow_read() -> None:
    core = min(os.sched_getaffinity(0))
    with local_cluster("--delay-us", 2000):
        output("taskset", "-c", core, *RUN, "--", FAR_PROGRAM, "daemons_beside_reads")


@needs_privilege
def test_the_pager_does_not_wait_for_a_server_once_its_program_has_gone() -> None:
    with local_cluster(slowdown=1), start_waiting() as program:
        os.kill(first("server"), signal.SIGKILL)
        program.stdin.write(b"\n")
        program.stdin.flush()
        time.sleep(1)  # It evicts, and the writes wait.
        program.kill()
        program.communicate(timeout=100)  # The pager has the other end of its stderr.


def test_an_agents_crash_only_delays_it() -> None:
    with mapping_program("rewrites") as program:
        server, agent = first("server"), first("agent")
        os.kill(server, signal.SIGSTOP)
        time.sleep(0.1)  # Writes pile up, and are then in doubt.
        os.kill(agent, signal.SIGKILL)
        os.kill(server, signal.SIGCONT)
        while attempt(FAIRFETCH, "cluster", "start", "agent", 0).returncode != 0:
            assert program.poll() is None  # The old one may not have gone yet.


def restart_agent_of_a_program_with_no_descriptors(pid: int) -> "tuple[int, int]":
    """Returns the limits that it had."""
    output(FAIRFETCH, "cluster", "stop", "agent", 0)
    limits = resource.prlimit(pid, resource.RLIMIT_NOFILE)
    resource.prlimit(pid, resource.RLIMIT_NOFILE, (3, limits[1]))
    output(FAIRFETCH, "cluster", "start", "agent", 0)
    return limits


@needs_plain_build  # A sanitizer opens a pipe to check the type of an exception.
def test_a_passing_lack_of_descriptors_only_delays_it() -> None:
    with mapping_program("rewrites") as program:
        limits = restart_agent_of_a_program_with_no_descriptors(program.pid)
        assert b"waits until it can follow its agent" in program.stderr.readline()
        resource.prlimit(program.pid, resource.RLIMIT_NOFILE, limits)


@needs_plain_build
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an agent is reached by descriptors")
def test_a_lasting_lack_of_descriptors_does_not_end_it() -> None:
    with mapping_program("rewrites") as program:
        restart_agent_of_a_program_with_no_descriptors(program.pid)
        with contextlib.suppress(subprocess.TimeoutExpired):
            program.wait(60)


@needs_privilege
def test_a_program_that_grows_outwaits_the_agents_patience_with_a_controller() -> None:
    command = [*map(str, RUN), "--", "sh", "-c", 'echo; read go; exec "$0" mappings', FAR_PROGRAM]
    pipe = subprocess.PIPE
    # A slowdown would stretch that patience past the timeout.
    with local_cluster(slowdown=1), subprocess.Popen(command, stdin=pipe, stdout=pipe) as run:
        assert run.stdout.readline() == b"\n"
        output(FAIRFETCH, "cluster", "stop", "controller", 0)
        run.stdin.close()
        with contextlib.suppress(subprocess.TimeoutExpired):
            run.wait(8)
        output(FAIRFETCH, "cluster", "start", "controller", 0)
        assert run.wait(150) == 0


def test_counts_are_not_made_up_without_an_agent() -> None:
    with mapping_program("counts_without_agent"):
        os.kill(first("agent"), signal.SIGKILL)
