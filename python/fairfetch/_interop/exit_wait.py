"""Keeps Python from ending while pyarrow's threads may still need it.

They go on reading ahead, and letting go of files, after a call has returned. Python stops a thread
that asks for the GIL during its end, and pyarrow then waits for that thread for ever.
See journal/ending-beside-pyarrow.md.
"""

import atexit
import ctypes
import errno
import functools
import os
import sys
import threading
import time
from typing import Any, Callable

_POOLS = "_ZN5arrow2io8internal15GetIOThreadPoolEv", "_ZN5arrow8internal16GetCpuThreadPoolEv"
_COUNT_TASKS = "_ZN5arrow8internal10ThreadPool11GetNumTasksEv"
_PAUSE_SECONDS = 0.001
_DAEMON_SECONDS = 2.0  # A daemon thread may give pyarrow work for ever.

_is_ending = False
_readers: set[int] = set()  # The threads that are in a read.
os.register_at_fork(after_in_child=_readers.clear)


def read(call: Callable[[], Any]) -> Any:
    """Makes a call that reads a file, unless Python is ending and nobody will use the bytes."""
    if _is_ending:
        raise OSError(errno.ECANCELED, "Python is ending")
    try:
        _readers.add(threading.get_ident())
        return call()
    finally:
        _readers.discard(threading.get_ident())


def _has_daemons() -> bool:
    """Python makes up a dummy for each of pyarrow's threads that asks for its own."""
    dummy = getattr(threading, "_DummyThread")
    return any(each.daemon and not isinstance(each, dummy) for each in threading.enumerate())


def _wait_for_pyarrow() -> None:
    path = getattr(sys.modules.get("pyarrow.lib"), "__file__", None)
    arrow = ctypes.PyDLL(path)  # With the GIL held, no task that needs it can end unseen.
    if path is None or not all(hasattr(arrow, name) for name in (*_POOLS, _COUNT_TASKS)):
        return
    pools = [ctypes.c_void_p(ctypes.PYFUNCTYPE(ctypes.c_void_p)((n, arrow))()) for n in _POOLS]
    wanted_at = time.monotonic()
    while any(map(arrow[_COUNT_TASKS], 2 * pools)):  # Twice, since each hands tasks to the other.
        if _readers or not _has_daemons():
            wanted_at = time.monotonic()
        elif time.monotonic() > wanted_at + _DAEMON_SECONDS:
            return
        time.sleep(_PAUSE_SECONDS)


class _LastAtExit:
    """atexit drops its handlers' arguments once all have run, and any of them may use pyarrow."""

    def __del__(self) -> None:
        global _is_ending
        _is_ending = True
        try:
            _wait_for_pyarrow()
        finally:
            _is_ending = False  # For the program's finalizers.


@functools.cache
def arrange() -> None:
    atexit.register(id, _LastAtExit())
