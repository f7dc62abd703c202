"""Makes a loop's next item in another thread, while the program works on the one before."""

import threading
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Callable, Iterator, NamedTuple, Optional, TypeVar

from fairfetch.table import Table

Item = TypeVar("Item")


def start_on(threads: ThreadPoolExecutor, work: Callable[[], Item]) -> Callable[[], Item]:
    """Gives a function that waits for the result. The work is done once, even with no thread."""
    claim = threading.Lock()
    outcome: Future[Item] = Future()

    def run() -> None:
        if claim.acquire(blocking=False):
            try:
                outcome.set_result(work())
            except BaseException as error:
                outcome.set_exception(error)

    def run_here() -> Item:
        run()
        return outcome.result()

    try:
        threads.submit(run)
    except RuntimeError:  # Python is ending, or can't start a thread and has queued it even so.
        return run_here
    return outcome.result


def in_background(items: Iterator[Item]) -> Iterator[Item]:
    """Makes each item while the caller has the one before. None is no item."""
    def make() -> Optional[Item]:
        return next(items, None)

    with ThreadPoolExecutor(1, "fairfetch") as thread:
        coming = start_on(thread, make)
        while (item := coming()) is not None:
            coming = start_on(thread, make)
            yield item


class Stage(NamedTuple):
    """Models that releases 0.2 and 0.3 saved whole keep their tables in this."""

    table: Table
    merges: bool
