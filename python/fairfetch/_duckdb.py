"""What DuckDB's calls on a filesystem leave unsaid. It opens each file by its URL."""

import itertools
import re
import sys
import threading
import weakref
from typing import Callable, Optional

from ._calls import Call, arguments_of, call_in, frames, native_callers
from ._stream_ends import follower_of

_SCRIPTS_OF_EXPORT = "/schema.sql", "/load.sql"
_COMPRESSORS_DESTRUCTOR = b"_ZN6duckdb14CompressedFileD"


def is_duckdb_calling() -> bool:
    return "duckdb" in sys.modules and any(b"duckdb" in library for library, _ in native_callers())


def is_duckdb_dropping_a_stream() -> bool:
    """A `COPY` that succeeds closes its compressor. After a failure the destructor ends it."""
    return any(symbol.startswith(_COMPRESSORS_DESTRUCTOR) for _, symbol in native_callers())


def end_finder(name: str, first_write: bytes) -> Optional[Callable[[bytes], bool]]:
    """For a file that DuckDB never closes: what says of each write whether it is the last.

    Those are the files that it compresses, and an exported database's scripts, of one write each.
    """
    is_script = f"/{name}".endswith(_SCRIPTS_OF_EXPORT)
    return (lambda _: True) if is_script else follower_of(first_write)


def with_single_slashes(name: str) -> str:
    """DuckDB puts a slash between a folder and a file, even if the folder ends with one."""
    return re.sub("//+", "/", name) if "//" in name and is_duckdb_calling() else name


def undoubled(name: str, listed_folder: str) -> Optional[str]:
    """To empty a folder, DuckDB joins each whole name that `ls` gives to that folder again."""
    is_doubled = "duckdb" in sys.modules and name.startswith(2 * f"{listed_folder}/")
    return name[len(listed_folder) + 1:] if is_doubled else None


class Footers:
    """Which of the unfinished queries may have read which version's Parquet footer.

    A query keeps each footer, and opens the file again to read its rows. Its calls don't say whose
    they are. But until it ends, it keeps open a file whose footer it has read, so those files, in
    the order of their first footers, stand for the queries. Where an old one and a new one are both
    unfinished, only the reads within the call that has made the new one are surely its own.
    """

    def __init__(self) -> None:
        self._numbers = itertools.count(1)
        self._open: set[int] = set()
        # A name's last version whose footer was read, when that was, and when for the one before.
        self._reads: dict[str, tuple[int, int, int]] = {}
        # For each thread: the last call in which it made a query, and when.
        self._queries: dict[int, tuple[Call, int]] = {}

    def note_query(self, call: Optional[Call]) -> None:
        if call is not None:
            self._queries[threading.get_ident()] = call, next(self._numbers)

    def add_reader(self, file: object) -> Callable[[], object]:
        """Gives what to call when the file is closed."""
        self._open.add(number := next(self._numbers))
        return weakref.finalize(file, self._open.discard, number)

    def note_read(self, name: str, version: int) -> None:
        self._reads[name] = version, next(self._numbers), self._last_reads(name, version)[1]

    def is_old(self, name: str, version: int) -> bool:
        """Whether the query that is reading may have an earlier version's footer."""
        own, earlier = self._last_reads(name, version)
        readers = [number for number in self._open.copy() if number < own] if earlier else []
        if not readers or min(readers) > earlier:
            return False
        return max(readers) < earlier or min(self._running_queries(), default=0) < earlier

    def _running_queries(self) -> list[int]:
        """When each was made, of those that may be reading. DuckDB's own threads serve them all."""
        stacks, own = sys._current_frames(), threading.get_ident()
        running = {
            thread: number
            for thread, (call, number) in self._queries.copy().items()
            if thread in stacks and call in map(call_in, frames(stacks[thread]))
        }
        stacks.clear()  # It has this frame, and such a cycle would keep files open.
        is_programs = own in self._queries or arguments_of(threading.Thread.run) is not None
        return [running.get(own, 0)] if is_programs else [*running.values()]

    def _last_reads(self, name: str, version: int) -> tuple[int, int]:
        known, last, earlier = self._reads.get(name, (version, 0, 0))
        return last, earlier if known == version else last
