"""What DuckDB's calls on a filesystem leave unsaid. It opens each file by its URL."""

import errno
import itertools
import re
import sys
import threading
import weakref
from typing import Callable, Iterable, Optional

from fairfetch._core.calls import Call, call_in, frames, native_callers
from fairfetch._files.stream_ends import follower_of

_SCRIPTS_OF_EXPORT = "/schema.sql", "/load.sql"
_COMPRESSORS_DESTRUCTOR = b"_ZN6duckdb14CompressedFileD"
_EVALUATOR = b"_ZN6duckdb18ExpressionExecutor"


def _duckdbs_callers() -> list[bytes]:
    """The symbols of its functions that are under way, from the nearest. Hidden ones are empty."""
    callers = native_callers() if "duckdb" in sys.modules else ()
    return [symbol for library, symbol in callers if b"duckdb" in library]


def is_duckdb_calling() -> bool:
    """Not if it has called a function of the program's, as a part of an expression."""
    callers = _duckdbs_callers()
    return bool(callers) and not next(filter(None, callers), b"").startswith(_EVALUATOR)


def is_duckdb_dropping_a_stream() -> bool:
    """A `COPY` that succeeds closes its compressor. After a failure the destructor ends it."""
    return any(symbol.startswith(_COMPRESSORS_DESTRUCTOR) for symbol in _duckdbs_callers())


def end_finder(name: str, first_write: bytes) -> Optional[Callable[[bytes], bool]]:
    """For a file that DuckDB never closes: what says of each write whether it is the last.

    Those are the files that it compresses, and an exported database's scripts, of one write each.
    """
    if f"/{name}".endswith(_SCRIPTS_OF_EXPORT):
        return lambda _: True
    follower = follower_of(first_write)
    if follower and not any(_duckdbs_callers()):
        raise OSError(
            errno.ENOTSUP,
            "this build of DuckDB exports no symbols, so a compressed COPY that fails can't be "
            "told from one that succeeds: write Parquet or an uncompressed file, or use the mount",
            name,
        )
    return follower


def with_single_slashes(name: str) -> str:
    """DuckDB puts a slash between a folder and a file, even if the folder ends with one."""
    return re.sub("//+", "/", name) if "//" in name and is_duckdb_calling() else name


def undoubled(name: str, listed_folder: str) -> Optional[str]:
    """To empty a folder, DuckDB joins each whole name that `ls` gives to that folder again."""
    is_doubled = "duckdb" in sys.modules and name.startswith(2 * f"{listed_folder}/")
    return name[len(listed_folder) + 1:] if is_doubled else None


class Footers:
    """Whether an unfinished query may have the Parquet footer of a version that has been replaced.

    A query lists its files, reads and keeps footers, and opens the files again to read their rows.
    Until it ends, it keeps open a file whose footer it has read, so those files stand for the
    queries. Nothing says which query a later read is for, since DuckDB's threads serve them all.
    So while an old query is unfinished, the new version is refused to every query.
    """

    def __init__(self) -> None:
        self._numbers = itertools.count(1)  # These order the events, and are their times.
        # For each open file: when it read its footer, and the earliest that its query listed it.
        self._readers: dict[int, int] = {}
        # A name's last version whose footer was read, when that was, and when for the one before.
        self._reads: dict[str, tuple[int, int, int]] = {}
        self._first_listings: dict[str, int] = {}
        # By name and thread: the last call that listed it, and when.
        self._last_listings: dict[str, dict[int, tuple[Call, int]]] = {}

    def note_listing(self, names: Iterable[str], call: Optional[Call]) -> None:
        now = next(self._numbers)
        for name in names:
            self._first_listings.setdefault(name, now)
            if call is not None:
                self._last_listings.setdefault(name, {})[threading.get_ident()] = call, now

    def add_reader(self, file: object, name: str) -> Callable[[], object]:
        """Gives what to call when the file is closed."""
        now = next(self._numbers)
        self._readers[now] = min(self._running_listings(name), default=now)
        return weakref.finalize(file, self._readers.pop, now)

    def note_read(self, name: str, version: int) -> None:
        self._reads[name] = version, next(self._numbers), self._last_old_read(name, version)

    def is_old(self, name: str, version: int) -> bool:
        """Such a query began before that footer was read, and listed the name before any read."""
        old_read, listed = self._last_old_read(name, version), self._first_listings.get(name, 0)
        return any(began < old_read and listed < at for at, began in self._readers.copy().items())

    def _running_listings(self, name: str) -> list[int]:
        """The times of those whose query this thread may be serving. One of the program's threads
        serves only its own. To take a later call for the same one only makes a query seem older.
        """
        stacks, own = sys._current_frames(), threading.get_ident()
        running = {
            thread: number
            for thread, (call, number) in self._last_listings.get(name, {}).copy().items()
            if thread in stacks and call in map(call_in, frames(stacks[thread]))
        }
        stacks.clear()  # It has this frame, and such a cycle would keep files open.
        return [running[own]] if own in running else [*running.values()]

    def _last_old_read(self, name: str, version: int) -> int:
        known, last, earlier = self._reads.get(name, (version, 0, 0))
        return earlier if known == version else last
