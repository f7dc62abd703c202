"""The mount waits while it has no cluster, for as long as anybody wants its answer."""

import concurrent.futures
import contextlib
import ctypes
import os
import signal
import subprocess
import sys
import threading
from pathlib import Path

import pytest
from harness import FAIRFETCH, attempt, kill_all, local_cluster, wait_for
from mounts import mounted, start_agent

pytestmark = pytest.mark.timed


@pytest.fixture
def outage(tmp_path):
    """A mount with no agent, a file that was written before, and a wait for one more waiter."""
    def await_waiter():
        wait_for(lambda: log.read_text().count("a program waits") > len(seen))
        seen.append(None)

    seen, log = [], tmp_path / "log"
    with local_cluster(), log.open("w") as errors, mounted(stderr=errors) as (folder, process):
        (folder / "old").write_bytes(b"old")
        file = open(folder / "new", "wb", 0)
        file.write(b"new")
        kill_all("agent")
        yield folder, process, file, await_waiter


def test_lookups_and_closes_wait_out_an_outage(outage):
    folder, _, file, await_waiter = outage
    found, access = [], ctypes.CDLL(None).access  # Python's own calls would repeat after EINTR.
    asker = threading.Thread(target=lambda: found.append(access(bytes(folder / "old"), os.F_OK)))
    asker.start()
    await_waiter()
    handler = signal.signal(signal.SIGHUP, lambda *_: None)
    signal.pthread_kill(asker.ident, signal.SIGHUP)
    closer = threading.Thread(target=file.close)
    closer.start()
    await_waiter()
    signal.signal(signal.SIGINT, signal.default_int_handler)  # A background job would ignore it.
    for ending in signal.SIGINT, signal.SIGKILL:
        with subprocess.Popen([sys.executable, "-c", f"open('{folder}/old')"]) as program:
            await_waiter()
            program.send_signal(ending)
        assert program.returncode == -ending
    start_agent(0)
    asker.join()
    closer.join()
    signal.signal(signal.SIGHUP, handler)
    assert found == [0] and (folder / "new").read_bytes() == b"new"


def test_it_unmounts_while_a_program_waits(outage):
    folder, process, _, await_waiter = outage
    with subprocess.Popen(["cat", folder / "old"]) as program:
        await_waiter()
        process.terminate()
    assert (program.returncode, process.wait()) == (1, 1)  # The open file is lost.


def test_it_keeps_every_open_files_bytes_when_it_unmounts_in_an_outage(tmp_path):
    parts = {b"%d" % number for number in range(20)}
    with local_cluster(), mounted(TMPDIR=str(tmp_path)) as (folder, process):
        files = {part: open(folder / part.decode(), "ab", 0) for part in parts}
        for part, file in files.items():
            file.write(part)
        kill_all("agent")
    for file in files.values():
        with contextlib.suppress(OSError):
            file.close()
    assert process.returncode == 1
    assert {path.read_bytes() for path in tmp_path.glob("fairfetch-unfinished-*")} == parts


def test_a_renaming_waits_for_a_controller(tmp_path):
    log = tmp_path / "log"
    with local_cluster(), log.open("w") as errors, mounted(stderr=errors) as (folder, _):
        for name in "best", "latest":
            (folder / name).write_text(name)
            (folder / name).stat()  # Its lookup then needs no controller.
        kill_all("controller")
        with concurrent.futures.ThreadPoolExecutor() as threads:
            renaming = threads.submit(os.rename, folder / "latest", folder / "best")
            wait_for(lambda: "a program waits" in log.read_text() or renaming.done())
            wait_for(lambda: attempt(FAIRFETCH, "cluster", "up").returncode == 0)
        renaming.result()
        assert os.listdir(folder) == ["best"] and (folder / "best").read_text() == "latest"


def test_a_child_starts_while_its_parents_write_waits(outage):
    _, _, file, await_waiter = outage
    writer = threading.Thread(target=file.write, args=[bytes(2 << 20)])  # Beyond its room.
    writer.start()
    await_waiter()
    child = os.fork()
    if child == 0:
        os._exit(0)
    wait_for(lambda: os.waitpid(child, os.WNOHANG)[0])
    start_agent(0)
    writer.join()


def test_the_mount_attends_to_any_number_of_programs_that_wait(outage):
    def ask(path):
        thread = threading.Thread(target=os.path.exists, args=[path])
        thread.start()
        return thread

    for number in range(40):
        place = Path(f"/proc/{ask(outage[0] / str(number)).native_id}/wchan")
        wait_for(lambda: "request_wait_answer" in place.read_text())
    needs_no_cluster = ask(outage[0])
    needs_no_cluster.join(10)
    assert not needs_no_cluster.is_alive()


def test_a_handled_signal_fails_no_call_without_an_outage(here):
    def create(folder):
        folder.mkdir()
        for number in range(30):
            results.append(libc.close(libc.creat(bytes(folder / str(number)), 0o644)))

    libc, results = ctypes.CDLL(None), []
    threads = [threading.Thread(target=create, args=[here / name]) for name in "abc"]
    handler = signal.signal(signal.SIGHUP, lambda *_: None)
    for thread in threads:
        thread.start()
    while alive := [thread for thread in threads if thread.is_alive()]:
        for thread in alive:
            libc.tgkill(os.getpid(), thread.native_id, signal.SIGHUP)
        alive[0].join(0.001)
    signal.signal(signal.SIGHUP, handler)
    assert results == [0] * 90
