"""The context manager that is ending a `with` block which has raised, and what it makes of that.

Writers close their files after an exception too, and tell them nothing. Only the manager's result
says whether the failure stands, and that comes after the close.
"""

import contextlib
import dis
import gc
import inspect
import sys
from types import FrameType
from typing import Callable, Optional

from ._calls import frames

_EXITS = "__exit__", "__aexit__"
# Where an `await` rests, in one release of Python or another, and all that it is made of.
_RESTS = {"LOAD_CONST", "YIELD_VALUE", "RESUME"}
_AWAIT = _RESTS | {"GET_AWAITABLE", "SEND", "YIELD_FROM"}


def _has_swallowed(frame: FrameType) -> bool:
    """Whether it is an exit of contextlib's that has done with its block's exception."""
    if frame.f_globals is not vars(contextlib) or frame.f_code.co_name not in _EXITS:
        return False
    names = frame.f_locals
    if generator := getattr(names.get("self"), "gen", None):
        # It refers to an exception while it handles one. sys.exc_info() shows its callers' too.
        return not any(isinstance(each, BaseException) for each in gc.get_referents(generator))
    return bool(names.get("suppressed_exc") and not names.get("pending_raise"))


def _steps_so_far(frame: FrameType) -> list[str]:
    steps = dis.get_instructions(frame.f_code)
    return [step.opname for step in steps if step.offset <= frame.f_lasti]


def _is_leaving_failed_block(frame: FrameType) -> bool:
    steps = (step for step in reversed(_steps_so_far(frame)) if step not in _AWAIT)
    return next(steps, None) == "WITH_EXCEPT_START"


def manager_of_failed_block() -> Optional[FrameType]:
    """The outermost frame within the nearest such exit. Each entry of a stack is a manager."""
    stacks = contextlib.ExitStack.__exit__.__code__, contextlib.AsyncExitStack.__aexit__.__code__
    manager, is_in_stack = None, False
    for frame in frames(sys._getframe(1)):
        if _has_swallowed(frame):
            break
        if _is_leaving_failed_block(frame):
            return manager
        is_in_stack = is_in_stack or frame.f_code in stacks
        if not is_in_stack:
            manager = frame
    return None


class _Watch:
    """The thread's profile function, for as long as any manager's result is awaited."""

    def __init__(self) -> None:
        self.waiting: dict[FrameType, list[Callable[[bool], object]]] = {}

    def __call__(self, frame: FrameType, event: str, result: object) -> None:
        if event != "return" or frame not in self.waiting:
            return
        if frame.f_code.co_flags & inspect.CO_COROUTINE and _steps_so_far(frame)[-1] in _RESTS:
            return
        with contextlib.ExitStack() as calls:  # The manager raises whatever these do.
            for call in reversed(self.waiting.pop(frame)):
                calls.callback(call, bool(result))
            if not self.waiting:
                sys.setprofile(None)


def await_result(manager: FrameType, call: Callable[[bool], object]) -> bool:
    """Tells `call` whether it swallows the exception. False if a profiler is in the way."""
    watch = sys.getprofile() or _Watch()
    if not isinstance(watch, _Watch):
        return False
    watch.waiting.setdefault(manager, []).append(call)
    sys.setprofile(watch)
    return True
