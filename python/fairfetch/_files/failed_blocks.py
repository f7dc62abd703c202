"""Whether a `with` block has raised. Writers close their files then too, and tell them nothing."""

import asyncio
import collections
import concurrent.futures.thread
import contextlib
import dis
import errno
import functools
import gc
import itertools
import sys
import threading
from types import CodeType, FrameType, FunctionType, ModuleType
from typing import Any, Iterable, Optional

from fairfetch._core.calls import frames
from fairfetch._core.weak import WeakSet
from fairfetch._files.waits import (
    FUTURES, Stack, Work, every_task, other_threads, present_work, stacks_of, with_waiters
)

_EXITS = "__exit__", "__aexit__"
_FAILED_EXIT = dis.opmap["WITH_EXCEPT_START"]
# These lead to all that a program has, or to others' work, and not to what one manager holds.
_SHARED = (
    type, ModuleType, FrameType, threading.Thread, asyncio.AbstractEventLoop, asyncio.Future,
    concurrent.futures.Executor, concurrent.futures.thread._WorkItem,
)
_MOST_OBJECTS = 10_000  # That are searched for what an exit holds, from the nearest.

_abandoned: "WeakSet[Any]" = WeakSet()  # Futures that an exit had when a `close` cut it short.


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
    """That lasts from the exit's call to the branch on its result, whatever lies between."""
    done = [step for step in dis.get_instructions(code) if step.offset <= offset]
    ends = (step for step in done[::-1] if step.opcode == _FAILED_EXIT or "POP_JUMP" in step.opname)
    return any(step.opcode == _FAILED_EXIT for step in itertools.islice(ends, 1))


def _failed_exit(calls: Iterable[FrameType]) -> Optional[list[FrameType]]:
    """The first of these, which go outwards, if they are the exit of a block that has raised."""
    within: list[FrameType] = []
    for frame in calls:
        if _has_swallowed(frame):
            break
        code = frame.f_code  # Most have no block, which is quicker to see than the code's hash.
        if _FAILED_EXIT in code.co_code and _exits_after_exception(code, frame.f_lasti):
            return within
        within.append(frame)
    return None


class _Trial:
    """Notes of each of its exits whether it looks like a failed block's."""

    def __init__(self) -> None:
        self.seen: list[bool] = []

    def __enter__(self) -> None:
        pass

    async def __aenter__(self) -> None:
        pass

    def _note(self, block: FrameType) -> bool:
        self.seen.append(_failed_exit([block]) is not None)
        return True

    def __exit__(self, *_: object) -> bool:
        return self._note(sys._getframe(1))

    async def __aexit__(self, *_: object) -> bool:
        return self._note(sys._getframe(1))

    async def run(self) -> None:
        for divisor in 0, 1:
            with self:
                1 // divisor
            async with self:
                1 // divisor


@functools.cache
def require_known_python() -> None:
    """Tries both kinds of block, so that a Python whose exits look different loses no file."""
    next((trial := _Trial()).run().__await__(), None)
    if trial.seen != [True, True, False, False]:
        raise OSError(
            errno.ENOTSUP,
            "under this Python a `with` block that fails can't be told from one that succeeds, so "
            "half of a file could replace a whole one: use the mount, or an earlier Python",
        )


def _used_globals(code: CodeType, every: dict[str, Any]) -> list[Any]:
    return [every.get(name) for name in code.co_names]


def _parts(whole: object) -> list[Any]:
    if type(whole) is FunctionType:
        used = _used_globals(whole.__code__, whole.__globals__)
        return [whole.__closure__, whole.__defaults__, *used]
    is_shared = issubclass(type(whole), _SHARED)
    return [] if is_shared else gc.get_referents(whole)


def _have_one_in_common(some: Iterable[Any], others: Iterable[Any]) -> bool:
    return not set(map(id, some)).isdisjoint(map(id, others))


def unknown_failure() -> OSError:
    return OSError("the file was closed for a block that has raised, and is not stored")


class FailedExit:
    """The exit of a block that has raised, which is under way in a task or in a thread's stack."""

    def __init__(self, owner: object, calls: list[FrameType]) -> None:
        self.owner, self._calls = owner, calls
        self.is_running = not isinstance(owner, asyncio.Task)
        self._variables = [each for frame in calls[::-1] for each in list(frame.f_locals.values())]
        groups = (each for each in self._variables if type(each) in (list, tuple, set))
        members = (part for each in groups if len(each) < _MOST_OBJECTS for part in list(each))
        self._at_hand = [owner, *self._variables, *members]
        exceptions = (each for each in self._at_hand if issubclass(type(each), BaseException))
        self.exception: BaseException = next(exceptions, unknown_failure())

    def has_at_hand(self, waiters: list[Any]) -> bool:
        return _have_one_in_common(self._at_hand, waiters)

    def holdings(self) -> dict[int, Any]:
        """The nearest objects that it reaches, by their ids."""
        used = [x for frame in self._calls for x in _used_globals(frame.f_code, frame.f_globals)]
        found = {id(each): each for each in self._variables + used}
        waiting = collections.deque(found.values())
        while waiting and len(found) < _MOST_OBJECTS:
            parts = {id(x): x for x in _parts(waiting.popleft()) if gc.is_tracked(x)}
            waiting += (each for key, each in parts.items() if key not in found)
            found.update(parts)
        return found

    def holds(self, file: object) -> bool:
        return id(file) in self.holdings()

    def abandon_futures(self) -> None:
        """An exception ends its waiting, and the closes that it has handed over go on."""
        links = [] if self.is_running else with_waiters(present_work(), until=self.owner)
        for each in self._at_hand + links:
            if each is not self.owner and issubclass(type(each), FUTURES):
                _abandoned.add(each)


def _failed_exits(stacks: list[Stack]) -> list[FailedExit]:
    return [FailedExit(owner, calls) for owner, stack in stacks if (calls := _failed_exit(stack))]


def _is_ours(frame: FrameType) -> bool:
    return str(frame.f_globals.get("__package__")).partition(".")[0] == "fairfetch"


def own_exit(exception: Any) -> Optional[FailedExit]:
    """The one that this thread is within, if its block's exception is still going on."""
    if (calls := _failed_exit(frames(sys._getframe(1)))) is None:
        return None
    others = [each for each in calls if not _is_ours(each)]
    found = FailedExit(threading.get_ident(), others)
    found.exception = exception
    return found


def exit_that_waits(work: Work, threads: list[Stack]) -> Optional[FailedExit]:
    """One that waits for this work, or has its future or its thread at hand."""
    running = _failed_exits(threads)
    waiters = with_waiters(work)  # Later, since by now one of those may have begun to wait.
    exits = _failed_exits(stacks_of(waiters[1:])) + running
    return next((each for each in exits if each.has_at_hand(waiters)), None)


def _is_unclaimed(waiters: list[Any]) -> bool:
    """Whether they begin with a pool's call for which no task waits."""
    is_awaited = any(isinstance(each, asyncio.Task) for each in waiters)
    return isinstance(waiters[0], concurrent.futures.Future) and not is_awaited


def _writer_among(waiters: list[Any], writers: Iterable[Any]) -> Any:
    return next((each for each in writers if each in waiters), None)


def exit_that_closes(
    file: object, opener: Optional[Work], writers: Iterable[Any]
) -> Optional[FailedExit]:
    """One in another thread or task, which has handed this `close` over.

    The work that opened a file closes it for itself. `writers` are the tasks that opened it, or had
    a pool do so. A `close` for which one of them waits is its own too, whoever waits for that task.
    """
    if (work := present_work()) is opener:
        return _borrower_of(work, file) if isinstance(work, threading.Thread) else None
    if (writer := _writer_among(with_waiters(work), writers)) is None:
        found = _exit_behind(work, file, opener)
        if (writer := _writer_among(with_waiters(work), writers)) is None:  # It may wait by now.
            return found
    nearer = [] if writer is work else [*with_waiters(work, until=writer)[1:], writer]
    return next(iter(_failed_exits(stacks_of(nearer))), None)


def _exit_behind(work: Work, file: object, opener: Optional[Work]) -> Optional[FailedExit]:
    """One that waits for this work.

    An exit that only holds the file counts if it opened it. So does a running one if this is a
    pool's call for which no task waits, since the call may have begun before the exit's wait.
    """
    if (waiting := exit_that_waits(work, other_threads())) is not None:
        return waiting
    threads, waiters = other_threads(), with_waiters(work)
    tasks = (each for each in (*every_task(waiters, threads), opener) if each is not work)
    for each in _failed_exits(threads + stacks_of(tasks)):
        may_have_called = each.is_running and _is_unclaimed(waiters)
        is_opener = each.owner == getattr(opener, "ident", opener)
        if each.has_at_hand(waiters) or (may_have_called or is_opener) and each.holds(file):
            return each
    return None


def _borrower_of(thread: threading.Thread, file: object) -> Optional[FailedExit]:
    """Pools like AnyIO's show no futures, so there one thread does many pieces of work."""
    exits = _failed_exits(stacks_of(every_task([], other_threads())))
    return next((each for each in exits if each.has_at_hand([thread]) and each.holds(file)), None)


def is_abandoned(opener: Optional[Work], writers: Iterable[Any], was_held: bool) -> bool:
    """Whether an exit handed this `close` over, and has since been cut short by another's.

    `was_held` says whether such an exit was running, and held the file.
    """
    if (work := present_work()) is opener:
        return False
    waiters = with_waiters(work)
    if (writer := _writer_among(waiters, writers)) is work:
        return False
    nearer = waiters if writer is None else with_waiters(work, until=writer)
    return _have_one_in_common(nearer, list(_abandoned)) or was_held and _is_unclaimed(waiters)
