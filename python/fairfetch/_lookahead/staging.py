"""Makes a loop's next item in another thread, while the program works on the one before."""

import queue
import threading
from concurrent.futures import ThreadPoolExecutor
from typing import Any, Callable, Iterator, NamedTuple, Optional, TypeVar

from fairfetch.table import Table

Item = TypeVar("Item")


def start_on(threads: ThreadPoolExecutor, work: Callable[[], Item]) -> Callable[[], Item]:
    """Gives a function that takes the result, once. The work is done once, even with no thread."""
    claim = threading.Lock()
    # A Future would keep an error, and so make a cycle with its traceback and the batches in that.
    outcome: queue.SimpleQueue[tuple[Any, list[BaseException]]] = queue.SimpleQueue()

    def run() -> None:
        if claim.acquire(blocking=False):
            try:
                outcome.put((work(), []))
            except BaseException as error:
                outcome.put((None, [error]))

    def take() -> Item:
        result: Item
        result, errors = outcome.get()
        if errors:
            raise errors.pop()
        return result

    def run_here() -> Item:
        run()
        return take()

    try:
        threads.submit(run)
    except RuntimeError:  # Python is ending, or can't start a thread and has queued it even so.
        return run_here
    return take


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
