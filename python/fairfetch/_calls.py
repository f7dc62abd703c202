"""What this thread is in the middle of, where a library has no other way to tell."""

import dis
import inspect
from types import FrameType
from typing import Any, Callable, Iterator, Optional


def calls_of(function: Callable[..., Any]) -> Iterator[dict[str, Any]]:
    """The variables of each call of this function that is under way, from the innermost."""
    frame, code = inspect.currentframe(), inspect.unwrap(function).__code__
    while frame is not None:
        if frame.f_code is code:
            yield frame.f_locals
        frame = frame.f_back


def arguments_of(function: Callable[..., Any]) -> Optional[dict[str, Any]]:
    """Of the innermost call of this function that is under way, if one is."""
    return next(calls_of(function), None)


def is_leaving_failed_block(frame: Optional[FrameType]) -> bool:
    """Whether it is calling `__exit__` for a `with` block that has raised."""
    code = None if frame is None else frame.f_code.co_code[frame.f_lasti]
    return code == dis.opmap["WITH_EXCEPT_START"]
