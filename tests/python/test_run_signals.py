"""Signals, stops and terminals are as in a plain run."""

import contextlib
import fcntl
import os
import signal
import subprocess
import tempfile
import termios
import time
from pathlib import Path
from signal import SIGCONT, SIGHUP, SIGINT, SIGRTMAX, SIGSTOP, SIGTSTP, SIGUSR1
from typing import Iterator

import pytest
from test_run import FAR_PROGRAM, RUN, pager_of
from test_run import pytestmark as needs_privilege

pytestmark = [needs_privilege, pytest.mark.timed]


class Job:
    def __init__(self, process: "subprocess.Popen[str]") -> None:
        self.process = process
        self.pid = process.pid

    def next(self) -> int:
        return int(self.process.stdout.readline())

    def has_no_more(self) -> bool:
        """The highest signal is taken last."""
        os.kill(self.pid, SIGRTMAX)
        return self.next() == SIGRTMAX


@contextlib.contextmanager
def job() -> Iterator[Job]:
    """In a process group of its own. At the end it must save its data."""
    command = [*map(str, RUN), "--", str(FAR_PROGRAM), "print_signals"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True, process_group=0) as process:
        try:
            started = Job(process)
            assert started.next() == 0
            yield started
            process.terminate()
            assert (process.stdout.read(), process.wait(60)) == ("saved\n", 0)
        finally:
            process.kill()


def test_each_signal_comes_once() -> None:
    with job() as running:
        for number in (SIGHUP, SIGINT, signal.SIGWINCH, signal.SIGABRT, signal.SIGTTIN):
            os.kill(running.pid, number)
            assert running.next() == number and running.has_no_more()
        for number in (SIGINT, SIGUSR1) * 10:
            os.killpg(running.pid, number)
            assert running.next() == number and running.has_no_more()


def test_a_daemon_outlives_the_command_and_saves_its_data() -> None:
    command = [*map(str, RUN), "--", str(FAR_PROGRAM), "daemon_prints_signals"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True, process_group=0) as process:
        daemon = Job(process)
        daemon.pid = daemon.next()
        try:
            assert daemon.next() == 0 and process.wait(60) == 0
            for number in (SIGHUP, signal.SIGTERM):  # As at a logout.
                os.kill(pager_of(daemon), number)
                with contextlib.suppress(ProcessLookupError):
                    os.killpg(process.pid, number)
            time.sleep(1)  # A pager that ended a little later would go unseen.
            assert daemon.has_no_more()
            os.kill(daemon.pid, SIGHUP)
            assert daemon.next() == SIGHUP
        finally:
            os.kill(daemon.pid, signal.SIGTERM)
        assert process.stdout.read() == "saved\n"


@pytest.mark.parametrize("send", [os.kill, os.killpg])
def test_the_job_stops_after_its_program(send) -> None:
    with job() as running:
        send(running.pid, SIGTSTP)
        assert running.next() == SIGTSTP
        assert os.WSTOPSIG(os.waitpid(running.pid, os.WUNTRACED)[1]) == SIGSTOP  # Its own.
        send(running.pid, SIGCONT)
        assert running.next() == SIGCONT and running.has_no_more()


def at_a_terminal(script: str, *program: object, typed: bytes = b"") -> str:
    """The shell leads the session, as a user's does, and gives `run`, in "$@", the terminal."""
    terminal, device = os.openpty()
    with open(terminal), open(device), tempfile.TemporaryFile("w+") as said:
        os.write(terminal, typed)
        subprocess.check_call(
            ["bash", "-c", f"set -m; {script}", "bash", *map(str, [*RUN, "--", *program])],
            stdin=device, stdout=said, stderr=device, timeout=60, start_new_session=True,
            preexec_fn=lambda: fcntl.ioctl(0, termios.TIOCSCTTY, 0),
        )
        said.seek(0)
        return said.read()


RESUME = '"$@"; echo "stopped: $?"; fg >/dev/null'
# It fails at once, instead of being stopped, if its group doesn't have the terminal.
READ = ["env", "--ignore-signal=TTIN", "head", "-1"]


@pytest.mark.parametrize("name", ["TSTP", "STOP"])
def test_the_job_stops_when_its_program_stops_itself_at_a_terminal(name: str) -> None:
    said = at_a_terminal(RESUME, "sh", "-c", f"kill -{name} $$; echo resumed")
    assert said == f"stopped: {128 + signal.Signals['SIG' + name]}\nresumed\n"


UNTIL_STOPPED = 'until [ $(cut -d" " -f3 /proc/$$/stat) = T ]; do sleep 0.1; done'


def test_the_shell_sees_the_stop_of_a_program_with_a_descendant() -> None:
    program = f"({UNTIL_STOPPED}; sleep 1; kill -CONT $$) & kill -STOP $$"
    assert at_a_terminal('"$@"; echo $(($? > 128)); wait', "sh", "-c", program) == "1\n"


def test_a_descendant_runs_on_while_the_program_is_stopped() -> None:
    program = f'({UNTIL_STOPPED}; "$0" mappings; kill -CONT $$) & kill -STOP $$; echo resumed'
    assert at_a_terminal('set +m; "$@"; true', "sh", "-c", program, FAR_PROGRAM) == "resumed\n"


def test_it_goes_on_if_its_program_is_continued_alone(tmp_path: Path) -> None:
    note = tmp_path / "program"
    script = f'"$@"; kill -CONT $(cat {note}); while [ -e {note} ]; do sleep 0.1; done'
    program = f'echo $$ > {note}; kill -TSTP $$; "$0" mappings && echo paged; rm {note}'
    assert at_a_terminal(f"{script}; wait", "sh", "-c", program, FAR_PROGRAM) == "paged\n"


@pytest.mark.parametrize("script", ['"$@"', '"$@" | cat'])
def test_a_script_may_signal_its_group_by_its_own_id(script: str) -> None:
    program = "trap 'echo caught' WINCH; kill -WINCH -$$"
    assert at_a_terminal(f"{script}; true", "sh", "-c", program) == "caught\n"


def test_a_shell_at_the_head_of_a_pipeline_has_job_control() -> None:
    program = ["bash", "-mc", '"$@"; read -r next; echo $next', "bash", *READ]
    assert at_a_terminal('"$@" | cat', *program, typed=b"one\ntwo\n") == "one\ntwo\n"


def test_a_program_at_the_head_of_a_pipeline_gets_the_group_that_it_asks_for() -> None:
    program = ["timeout", 60, "sh", "-c", 'echo $(($(cut -d" " -f5 /proc/$$/stat) == PPID))']
    assert at_a_terminal('"$@" | cat', *program) == "1\n"


@pytest.mark.parametrize("script", ['"$@"', '"$@" | cat'])
def test_a_program_that_leads_a_group_keeps_the_terminal(script: str) -> None:
    assert at_a_terminal(f"{script}; true", "timeout", 60, *READ, typed=b"line\n") == "line\n"


def test_it_has_the_terminal_when_its_running_job_is_brought_forward(tmp_path: Path) -> None:
    script = f'"$@" & until [ -e {tmp_path}/started ]; do :; done; fg >/dev/null; true'
    has_left_shell = '[ $(cut -d" " -f8 /proc/$$/stat) != $(cut -d" " -f6 /proc/$$/stat) ]'
    wait = f'touch {tmp_path}/started; until {has_left_shell}; do sleep 0.1; done; "$@"'
    program = ["timeout", 60, "sh", "-c", wait, "sh", *READ]
    assert at_a_terminal(script, *program, typed=b"line\n") == "line\n"


@pytest.mark.parametrize("name", ["TSTP", "STOP"])
def test_it_has_the_terminal_again_after_a_stop(name: str) -> None:
    program = ["timeout", 60, "sh", "-c", f'kill -{name} 0; "$@"', "sh", *READ]
    said = at_a_terminal(RESUME, *program, typed=b"line\n")
    assert said == f"stopped: {128 + signal.Signals['SIG' + name]}\nline\n"


def test_it_is_not_left_stopped_where_no_shell_could_continue_it() -> None:
    program = ["timeout", 60, "sh", "-c", "kill -TSTP 0; echo on"]
    assert at_a_terminal('set +m; exec "$@"', *program) == "on\n"


@pytest.mark.parametrize("script, status", [("kill -INT $$", -SIGINT), ("exit 130", 130)])
def test_run_dies_of_the_interrupt_that_its_program_died_of(script: str, status: int) -> None:
    command = [*map(str, RUN), "--", "env", "--default-signal=INT", "sh", "-c", script]
    assert subprocess.call(command, timeout=60) == status


def test_paging_goes_on_under_a_storm_of_signals() -> None:
    script = 'echo; exec "$0" mappings'
    command = [*map(str, RUN), "--", "sh", "-c", script, str(FAR_PROGRAM)]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        process.stdout.readline()
        deadline = time.monotonic() + 200
        while process.poll() is None and time.monotonic() < deadline:
            process.send_signal(signal.SIGWINCH)
            time.sleep(0.01)
        process.kill()
    assert process.returncode == 0
