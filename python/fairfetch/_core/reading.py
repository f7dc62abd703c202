"""A started read, as a Future."""

import contextlib
import ctypes
import functools
import os
from concurrent.futures import Future, InvalidStateError, ThreadPoolExecutor
from typing import Any, Callable, Optional

from numpy.typing import NDArray

from fairfetch._core.abi import Error, Owner, Place, check, lib

_PENDING = 1  # An ff_status.
_FREE = ctypes.cast(lib.ff_reading_free, ctypes.c_void_p).value

_waiting_threads = functools.cache(lambda: ThreadPoolExecutor(thread_name_prefix="fairfetch"))
os.register_at_fork(after_in_child=_waiting_threads.cache_clear)


class Reading(Future[Any]):
    """Whoever asks collects the read, so no thread of Python's runs while nobody waits."""

    def __init__(
        self,
        handles: list[object],
        start: Callable[[Place], list[NDArray[Any]]],
        result: Callable[[list[NDArray[Any]]], Any],
    ) -> None:
        """`start` returns the arrays that it has begun to fill."""
        super().__init__()
        needed = list(handles)  # Until the reading is freed.
        owner = Owner(_FREE, needed)

        def place(arrays: list[NDArray[Any]]) -> int:
            needed.extend(arrays)
            return owner.place()

        self._owner: Optional[Owner] = owner
        self._arrays = start(place)
        self._make_result: Optional[Callable[[list[NDArray[Any]]], Any]] = result
        self._is_awaited = False
        self.set_running_or_notify_cancel()

    def _collect(self, call: Callable[..., int], *arguments: int) -> None:
        owner, make_result = self._owner, self._make_result
        if owner is None or make_result is None:
            return
        reading = ctypes.c_void_p.from_address(owner.place())
        status = call(reading, *arguments) if self._arrays else 0
        if status == _PENDING:
            return
        with contextlib.suppress(InvalidStateError):  # Another thread was first.
            try:
                check(status)
                result = make_result([a if a.ndim else a[()] for a in self._arrays])
            except (Error, IndexError) as error:
                self.set_exception(error)
            else:
                self.set_result(result)
        self._owner = self._make_result = None  # Both keep tables open.

    def _await_elsewhere(self) -> None:
        if not self._is_awaited and self._owner is not None:
            self._is_awaited = True
            _waiting_threads().submit(self._collect, lib.ff_reading_wait)

    def _hurry(self, timeout: Optional[float]) -> None:
        if timeout is None:
            self._collect(lib.ff_reading_wait)
        elif not self.done():
            self._await_elsewhere()

    @property
    def _waiters(self) -> list[Any]:
        """concurrent.futures.wait and as_completed call no method, but add themselves here."""
        if not super().done():
            self._await_elsewhere()
        return self._known_waiters

    @_waiters.setter
    def _waiters(self, waiters: list[Any]) -> None:
        self._known_waiters = waiters

    def hurry(self) -> None:
        """Makes it demand, with a thread of its own if one can start."""
        with contextlib.suppress(RuntimeError):
            self._await_elsewhere()

    def ends_within(self, timeout_ms: int) -> bool:
        """It doesn't hurry the read."""
        self._collect(lib.ff_reading_await, timeout_ms)
        return super().done()

    def done(self) -> bool:
        return self.ends_within(0)

    def running(self) -> bool:
        return not self.done()

    def result(self, timeout: Optional[float] = None) -> Any:
        self._hurry(timeout)
        return super().result(timeout)

    def exception(self, timeout: Optional[float] = None) -> Optional[BaseException]:
        self._hurry(timeout)
        return super().exception(timeout)

    def add_done_callback(self, fn: Callable[["Future[Any]"], object]) -> None:
        """This counts as waiting, since it is how asyncio waits."""
        self._hurry(0)
        super().add_done_callback(fn)
