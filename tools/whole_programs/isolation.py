"""Runs a function where nothing that it starts can outlive it, or meet another run's.

The function is the first process of new namespaces for processes, mounts and the network. When it
ends, however that happens, the kernel ends all the others, and their mounts and links go with them.
"""

import ctypes
import os
import signal
import subprocess
import tempfile
import traceback
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any, Callable, TypeVar

from program import WrongResult
from timing import FORK, hear_from_all

Found = TypeVar("Found")

_CLONE_NEWNS, _CLONE_NEWPID, _CLONE_NEWNET = 0x20000, 0x20000000, 0x40000000
_PR_SET_PDEATHSIG = 1


def _call(name: str, *arguments: int) -> None:
    if getattr(ctypes.CDLL(None, use_errno=True), name)(*arguments) != 0:
        raise OSError(ctypes.get_errno(), f"{name}: {os.strerror(ctypes.get_errno())}")


def enter_network(namespace: Path) -> None:
    """Moves the calling thread there, with those that it starts later."""
    with open(namespace) as file:
        _call("setns", file.fileno(), _CLONE_NEWNET)


def _mount(*words: str) -> None:
    subprocess.run(["mount", *words], check=True)


def _make_mounts_private(folder: Path) -> None:
    """OpenMP names files in /dev/shm by process ids, which every run has from 1 on."""
    os.chdir(folder)
    _call("unshare", _CLONE_NEWNS)
    _mount("--make-rprivate", "/")
    _mount("-t", "tmpfs", "tmpfs", "/dev/shm")
    folder.mkdir(parents=True, exist_ok=True)  # That may have hidden it.
    _mount("--no-canonicalize", "--bind", ".", str(folder))
    os.chdir(folder)


def _work(work: Callable[[Path], Any], folder: Path, caller: Connection) -> None:
    _call("prctl", _PR_SET_PDEATHSIG, signal.SIGKILL)
    try:
        _mount("-t", "proc", "proc", "/proc")
        caller.send(work(folder))
    except WrongResult as error:
        caller.send(error)
    except Exception:
        traceback.print_exc()
    os._exit(0)  # An ordinary exit would wait for the children.


def _keep(work: Callable[[Path], Any], folder: Path, caller: Connection) -> None:
    """A process can't move itself among other processes, so this one stands in between."""
    os.setsid()  # Ctrl-C is for the caller alone.
    _call("prctl", _PR_SET_PDEATHSIG, signal.SIGKILL)
    _make_mounts_private(folder)
    _call("unshare", _CLONE_NEWPID | _CLONE_NEWNET)
    first = FORK.Process(target=_work, args=(work, folder, caller))
    first.start()
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
    caller.close()
    signal.sigwait([signal.SIGTERM])
    first.kill()
    first.join()  # The first process is the last to end.


def run_isolated(work: Callable[[Path], Found]) -> Found:
    """`work` gets a temporary folder. Needs root."""
    with tempfile.TemporaryDirectory(prefix="ff-bench-") as folder:
        ours, theirs = FORK.Pipe()
        keeper = FORK.Process(target=_keep, args=(work, Path(folder), theirs))
        keeper.start()
        theirs.close()
        try:
            found: Found = hear_from_all([ours])[0]
        finally:
            keeper.terminate()
            keeper.join()
    return found
