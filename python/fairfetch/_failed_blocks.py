"""Whether a `with` block has raised. Writers close their files then too, and tell them nothing."""

import asyncio
import collections
import contextlib
import dis
import functools
import gc
import sys
import threading
from types import CodeType, FrameType, FunctionType, ModuleType
from typing import Any, Iterable, Iterator, Optional

from ._calls import frames

_EXITS = "__exit__", "__aexit__"
# What an `await` is made of, in one release of Python or another.
_AWAIT = {"GET_AWAITABLE", "LOAD_CONST", "SEND", "YIELD_VALUE", "YIELD_FROM", "RESUME"}
# These lead to all that a program has, and not to what one manager holds.
_SHARED = type, ModuleType, FrameType, threading.Thread, asyncio.AbstractEventLoop, asyncio.Future
_MOST_OBJECTS = 10_000  # That are searched for a file, from the nearest.
_RUN_FOREVER = asyncio.BaseEventLoop.run_forever.__code__


def _has_swallowed(frame: FrameType) -> bool:
    """Whether it is an exit of contextlib's that has done with its block's exception."""
    if frame.f_globals is not vars(contextlib) or frame.f_code.co_name not in _EXITS:
        return False
    names = frame.f_locals
    if generator := getattr(names.get("self"), "gen", None):
        # It refers to an exception while it handles one. sys.exc_info() shows its callers' too.
        return not any(isinstance(each, BaseException) for each in gc.get_referents(generator))
    return bool(names.get("suppressed_exc") and not names.get("pending_raise"))


@functools.lru_cache(maxsize=4096)
def _exits_after_exception(code: CodeType, offset: int) -> bool:
    done = [step for step in dis.get_instructions(code) if step.offset <= offset]
    names = (step.opname for step in reversed(done) if step.opname not in _AWAIT)
    return next(names, None) == "WITH_EXCEPT_START"


def _failed_exit(calls: Iterable[FrameType]) -> Optional[list[FrameType]]:
    """The first of these, which go outwards, if they are the exit of a block that has raised."""
    within: list[FrameType] = []
    for frame in calls:
        if _has_swallowed(frame):
            break
        if _exits_after_exception(frame.f_code, frame.f_lasti):
            return within
        within.append(frame)
    return None


def is_leaving_failed_block() -> bool:
    """Whether this thread is within the exit of a block whose exception is still going on."""
    return _failed_exit(frames()) is not None


def _awaits(coroutine: Any) -> Iterator[FrameType]:
    """Inwards, for as long as each waits for another coroutine."""
    while frame := getattr(coroutine, "cr_frame", None):
        yield frame
        coroutine = coroutine.cr_await


def _other_stacks() -> Iterator[list[FrameType]]:
    """Of the other threads, and of the tasks that wait in any thread's event loop."""
    tops = sys._current_frames()
    tops[threading.get_ident()] = sys._getframe(1)  # A cycle with this frame would keep files open.
    stacks = {thread: list(frames(top)) for thread, top in tops.items()}
    calls = (frame for stack in stacks.values() for frame in stack)
    loops = [frame.f_locals["self"] for frame in calls if frame.f_code is _RUN_FOREVER]
    del stacks[threading.get_ident()]
    yield from stacks.values()
    for task in (task for loop in loops for task in asyncio.all_tasks(loop)):
        yield list(_awaits(task.get_coro()))[::-1]


def _used_globals(code: CodeType, every: dict[str, Any]) -> list[Any]:
    return [every.get(name) for name in code.co_names]


def _parts(whole: object) -> list[Any]:
    if type(whole) is FunctionType:
        used = _used_globals(whole.__code__, whole.__globals__)
        return [whole.__closure__, whole.__defaults__, *used]
    is_shared = issubclass(type(whole), _SHARED)
    return [] if is_shared else gc.get_referents(whole)


def _holds(holders: list[Any], file: object) -> bool:
    waiting, seen = collections.deque(holders), set(map(id, holders))
    while waiting and len(seen) < _MOST_OBJECTS and id(file) not in seen:
        parts = [part for part in _parts(waiting.popleft()) if id(part) not in seen]
        waiting += filter(gc.is_tracked, parts)
        seen.update(map(id, filter(gc.is_tracked, parts)))
    return id(file) in seen


def exception_that_closes(file: object) -> Optional[BaseException]:
    """Of a block in another thread or task, whose exit is under way and holds the file.

    Such an exit may have handed the `close` over, as `asyncio.to_thread` does.
    """
    for calls in filter(None, map(_failed_exit, _other_stacks())):
        values = [value for frame in calls[::-1] for value in list(frame.f_locals.values())]
        used = [value for frame in calls for value in _used_globals(frame.f_code, frame.f_globals)]
        if _holds(values + used, file):
            given = (part for each in values for part in (each if type(each) is tuple else [each]))
            unknown = OSError("the file was closed for a block that has raised, and is not stored")
            return next((each for each in given if isinstance(each, BaseException)), unknown)
    return None
