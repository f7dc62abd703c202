"""Keeps PyTorch from moving a tensor to shared memory while it is being read.

A queue's thread does that to all of a tensor's storage, and frees the old. PyTorch has no lock that
a reader could take, so the methods that move one are wrapped in one.
See journal/bugs/lookahead-crashes-on-queued-slices.md.
"""

import functools
import os
import sys
import threading
from typing import Any, Callable, ContextManager

_lock = threading.RLock()


def _renew_lock() -> None:
    global _lock
    _lock = threading.RLock()


os.register_at_fork(after_in_child=_renew_lock)


def _locked(move: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(move)
    def locked(*arguments: Any, **keywords: Any) -> Any:
        with _lock:
            return move(*arguments, **keywords)

    return locked


@functools.cache
def _lock_moves() -> None:
    """The first calls the others. It is wrapped so that this lock is taken before PyTorch's."""
    storage = sys.modules["torch"].UntypedStorage
    for name in "share_memory_", "_share_fd_cpu_", "_share_filename_cpu_":
        setattr(storage, name, _locked(getattr(storage, name)))


def no_moves() -> ContextManager[object]:
    _lock_moves()
    return _lock
