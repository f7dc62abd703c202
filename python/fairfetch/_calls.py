"""What this thread is in the middle of, where a library has no other way to tell."""

import contextlib
import ctypes
import dis
import functools
import gc
import inspect
import itertools
import os
from types import FrameType
from typing import Any, Callable, Iterator, Optional

# A call that is under way: its frame's id, and its code and instruction.
Call = tuple[int, object, int]

_C_LIBRARY = ctypes.CDLL(None)
_MOST_NATIVE_FRAMES = 64


def frames(frame: Optional[FrameType] = None) -> Iterator[FrameType]:
    """Outwards from that one, or else from the caller's."""
    frame = frame or getattr(inspect.currentframe(), "f_back", None)
    while frame is not None:
        yield frame
        frame = frame.f_back


def arguments_of(function: Callable[..., Any]) -> Optional[dict[str, Any]]:
    """Of the innermost call of this function that is under way, if one is."""
    code = inspect.unwrap(function).__code__
    return next((frame.f_locals for frame in frames() if frame.f_code is code), None)


def call_in(frame: FrameType) -> Call:
    return id(frame), frame.f_code, frame.f_lasti


def caller_of(method: str) -> Optional[Call]:
    """For that method to ask. It passes the methods that override it."""
    for frame in frames():
        if frame.f_code.co_name not in (caller_of.__name__, method):
            return call_in(frame)
    return None


def _has_swallowed(frame: FrameType) -> bool:
    """Whether it is an `__exit__` of contextlib's that has done with its block's exception."""
    if frame.f_globals is not vars(contextlib) or frame.f_code.co_name != "__exit__":
        return False
    names = frame.f_locals
    if generator := getattr(names.get("self"), "gen", None):
        # It refers to an exception while it handles one. sys.exc_info() shows its callers' too.
        return not any(isinstance(each, BaseException) for each in gc.get_referents(generator))
    return bool(names.get("suppressed_exc") and not names.get("pending_raise"))


def is_leaving_failed_block() -> bool:
    """Whether it is within the `__exit__` of a `with` block whose exception is still going on."""
    code = dis.opmap["WITH_EXCEPT_START"]
    callers = itertools.takewhile(lambda frame: not _has_swallowed(frame), frames())
    return any(frame.f_code.co_code[frame.f_lasti] == code for frame in callers)


@functools.lru_cache(maxsize=None)
def _library_at(address: int) -> bytes:
    info = (ctypes.c_char_p * 4)()  # A Dl_info, which begins with the file's name.
    _C_LIBRARY.dladdr(ctypes.c_void_p(address), info)
    return os.path.basename(info[0] or b"")


def is_called_by_library(word: bytes) -> bool:
    """Whether a native library with that word in its name is among the nearest callers."""
    addresses = (ctypes.c_void_p * _MOST_NATIVE_FRAMES)()
    count = _C_LIBRARY.backtrace(addresses, len(addresses))
    return any(word in _library_at(address) for address in addresses[:count])
