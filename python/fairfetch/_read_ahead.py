"""Makes a sealed Parquet file's next reads in other threads, while the program works on the last.

Hints alone run too little ahead for a row group, and would leave the reader to fault in and fill
each new buffer. See journal/python-glue.md.
"""

import ctypes
import functools
import os
import threading
import time
from typing import Any, Callable, Optional

import numpy as np

from ._abi import BLOCK_SIZE, Error, Handle, new_bytes
from ._kernels import read_hinted
from ._membership import Membership
from ._parquet import ColumnChunks, Extent, Series, find_chunks
from ._weak import WeakSet
from .region import Region

LEAST_BYTES = 256 << 10  # Fewer take less time than handing them to a thread does.
_MOST_SERIES = 1024
_STALE_SECONDS = 1.0
_LATER, _NOW, _NEVER = range(3)

_lock = threading.Lock()
_all: "WeakSet[ReadAhead]" = WeakSet()


@functools.cache
def _threads() -> Any:
    """The import brings in `logging`, whose hooks swallow a Ctrl-C that comes during a fork."""
    from concurrent.futures import ThreadPoolExecutor

    return ThreadPoolExecutor(4, "fairfetch")


def _start_afresh() -> None:
    global _lock
    _lock = threading.Lock()
    _threads.cache_clear()
    for each in _all:
        each._coming = {}


os.register_at_fork(after_in_child=_start_afresh)


def _read(handle: Handle, extent: Extent, wish: ctypes.c_uint8) -> Optional[bytes]:
    content = new_bytes(extent.length)
    return content if read_hinted(handle, *extent, content, ctypes.byref(wish)) else None


class _Guess:
    """Its thread stops once it is dropped."""

    def __init__(self, region: Region, extent: Extent) -> None:
        self.made_at, self._wish = time.monotonic(), ctypes.c_uint8(_LATER)
        region.hint(np.arange(extent.start // BLOCK_SIZE, -(-sum(extent) // BLOCK_SIZE)))
        self._content = _threads().submit(_read, region._handle, extent, self._wish)

    def take(self) -> Optional[bytes]:
        self._wish.value = _NOW
        return None if self._content.cancel() else self._content.result()

    def __del__(self) -> None:
        self._wish.value = _NEVER


class _Progress:
    def __init__(self) -> None:
        self.steps: set[int] = set()
        self.furthest = 0
        self.readers: set[int] = set()
        self.is_in_order = False


class ReadAhead:
    """For all of a job's files on one region, since DuckDB opens one for each thread."""

    def __init__(self, job: Membership, region_id: int) -> None:
        self._job, self._region_id = job, region_id
        self._chunks: Optional[ColumnChunks] = None
        self._series: dict[Series, _Progress] = {}
        self._coming: dict[Extent, _Guess] = {}

    @staticmethod
    def of(region: Region) -> Optional["ReadAhead"]:
        """None if the region may yet be written, or the job is to make no guesses."""
        job, region_id = region._job, region._id
        if not region._is_frozen or job.read_ahead_bytes == 0:
            return None
        with _lock:
            for each in _all:
                if each._job is job and each._region_id == region_id:
                    return each
            _all.add(new := ReadAhead(job, region_id))
        return new

    def take(
        self, region: Region, extent: Extent, read: Callable[[int, int], bytes]
    ) -> Optional[bytes]:
        """Notes a read, and gives its bytes if it was foreseen. `read` goes past this class."""
        if self._chunks is None:
            if sum(extent) == region.size_bytes:  # Such as a footer, which may be all that is read.
                return None
            self._chunks = find_chunks(region.size_bytes, read)
        with _lock:
            guess = self._coming.pop(extent, None)
            if place := self._chunks.locate(extent):
                self._follow(region, self._chunks, *place)
        return None if guess is None else guess.take()

    def _follow(self, region: Region, chunks: ColumnChunks, series: Series, step: int) -> None:
        """Once two neighbouring steps have been read, stays one ahead for each thread."""
        if len(self._series) > _MOST_SERIES:
            self._series.clear()
        progress = self._series.get(series)
        if progress is None or step in progress.steps:  # The file is being read again.
            progress = self._series[series] = _Progress()
        progress.is_in_order |= step - 1 in progress.steps
        progress.steps.add(step)
        progress.readers.add(threading.get_ident())
        if step < progress.furthest or not progress.is_in_order:
            progress.furthest = max(progress.furthest, step)
            return
        progress.furthest = step
        for ahead in range(1, len(progress.readers) + 1):
            extent = chunks.extent(series, step + ahead)
            is_inside = extent.length >= LEAST_BYTES and sum(extent) <= region.size_bytes
            if is_inside and extent not in self._coming and self._make_room(extent.length):
                try:
                    self._coming[extent] = _Guess(region, extent)
                except (Error, RuntimeError):  # The read will say, or Python is ending.
                    return

    def _make_room(self, length: int) -> bool:
        stale = time.monotonic() - _STALE_SECONDS
        for each in _all:
            for extent, guess in list(each._coming.items()) if each._job is self._job else ():
                if guess.made_at < stale:
                    del each._coming[extent]
                else:
                    length += extent.length
        return length <= self._job.read_ahead_bytes
