"""The piece of work that a call belongs to, and what waits for it in other threads and tasks."""

import asyncio
import concurrent.futures.thread
import contextlib
import functools
import gc
import sys
import threading
from types import AsyncGeneratorType, CoroutineType, FrameType, FunctionType, GeneratorType
from typing import Any, Iterable, Iterator, Union

from fairfetch._core.calls import frames

Work = Union["asyncio.Task[Any]", "concurrent.futures.Future[Any]", threading.Thread]
Stack = tuple[object, list[FrameType]]  # A task or a thread's id, and its calls, outwards.

FUTURES = asyncio.Future, concurrent.futures.Future
_RUN_FOREVER = asyncio.BaseEventLoop.run_forever.__code__
_SUSPENDED = {
    CoroutineType: ("cr_frame", "cr_await"),
    AsyncGeneratorType: ("ag_frame", "ag_await"),
    GeneratorType: ("gi_frame", "gi_yieldfrom"),
}


def present_work() -> Work:
    """This task, or else the future of this call in a pool, or else this thread."""
    with contextlib.suppress(RuntimeError):
        if (task := asyncio.current_task()) is not None:
            return task
    for frame in frames():
        if frame.f_globals is vars(concurrent.futures.thread):
            future = getattr(frame.f_locals.get("self"), "future", None)
            if isinstance(future, concurrent.futures.Future):
                return future
    return threading.current_thread()


def _woken_by(callback: Any) -> list[Any]:
    """A task's callback is its method. Those that chain futures are closures or partial calls."""
    if type(callback) is functools.partial:
        return list(callback.args)
    if type(callback) is FunctionType:
        return gc.get_referents(*callback.__closure__ or ())
    return [getattr(callback, "__self__", None)]


def with_waiters(work: Work, until: object = None) -> list[Any]:
    """It, and the futures and tasks that wait for it, directly or through each other.

    It leaves out `until`, and those that wait only through that.
    """
    found: list[Any] = [work]
    seen = {id(work), id(until)}
    for each in found if isinstance(work, FUTURES) else ():
        callbacks = list(getattr(each, "_done_callbacks", ()))
        callbacks += (pair[0] for pair in getattr(each, "_callbacks", None) or ())
        for woken in (part for callback in callbacks for part in _woken_by(callback)):
            if issubclass(type(woken), FUTURES) and id(woken) not in seen:
                seen.add(id(woken))
                found.append(woken)
    return found


def other_threads() -> list[Stack]:
    tops = sys._current_frames()
    del tops[threading.get_ident()]  # A cycle with this frame would keep files open.
    return [(thread, list(frames(top))) for thread, top in tops.items()]


def _awaits(awaited: Any) -> Iterator[FrameType]:
    """Inwards. A step of an asynchronous generator shows that only to the garbage collector."""
    while awaited is not None:
        if (names := _SUSPENDED.get(type(awaited))) is None:
            awaited = next((x for x in gc.get_referents(awaited) if type(x) in _SUSPENDED), None)
            continue
        frame, awaited = (getattr(awaited, name) for name in names)
        if frame is not None:
            yield frame


def stacks_of(waiters: Iterable[Any]) -> list[Stack]:
    """Of those that are tasks."""
    tasks = (each for each in waiters if isinstance(each, asyncio.Task))
    return [(task, list(_awaits(task.get_coro()))[::-1]) for task in tasks]


def _loops_of(threads: list[Stack]) -> set[Any]:
    calls = (frame for _, stack in threads for frame in stack)
    return {frame.f_locals["self"] for frame in calls if frame.f_code is _RUN_FOREVER}


def tasks_behind(work: Work, threads: list[Stack]) -> list[Any]:
    """For a pool's call, the task that waits for it, or else the running ones, which yet may."""
    if not isinstance(work, concurrent.futures.Future):
        return [work] if isinstance(work, asyncio.Task) else []
    running = [task for task in map(asyncio.current_task, _loops_of(threads)) if task is not None]
    return [each for each in with_waiters(work) if isinstance(each, asyncio.Task)][:1] or running


def every_task(waiters: Iterable[Any], threads: list[Stack]) -> list[Any]:
    """In the event loops of those futures, and in asyncio's own loops that those threads run."""
    loops = _loops_of(threads)
    loops.update(each.get_loop() for each in waiters if isinstance(each, asyncio.Future))
    return [task for loop in loops for task in asyncio.all_tasks(loop)]
