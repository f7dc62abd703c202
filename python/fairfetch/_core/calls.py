"""What this thread is in the middle of, where a library has no other way to tell."""

import ctypes
import functools
import inspect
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


@functools.lru_cache(maxsize=None)
def _names_at(address: int) -> tuple[bytes, bytes]:
    info = (ctypes.c_char_p * 4)()  # A Dl_info, in which each name is followed by an address.
    _C_LIBRARY.dladdr(ctypes.c_void_p(address), info)
    return os.path.basename(info[0] or b""), info[2] or b""


def native_callers() -> Iterator[tuple[bytes, bytes]]:
    """For each of the nearest: its library's name, and its own symbol if that is exported."""
    addresses = (ctypes.c_void_p * _MOST_NATIVE_FRAMES)()
    count = _C_LIBRARY.backtrace(addresses, len(addresses))
    return map(_names_at, addresses[:count])
