"""What DuckDB's calls on a filesystem leave unsaid. It opens each file by its URL."""

import itertools
import sys
import weakref
from typing import Callable, Optional

# DuckDB writes either in one piece. Python's gzip writes its header in several.
_STARTS_OF_STREAMS = b"\x1f\x8b\x08\x00\x00\x00\x00\x00\x00\xff", b"\x28\xb5\x2f\xfd"
_SCRIPTS_OF_EXPORT = "/schema.sql", "/load.sql"


def is_never_closed(name: str, first_write: memoryview) -> bool:
    """DuckDB only drops a file that it has compressed, and the scripts of an exported database."""
    is_compressed = bytes(first_write[:10]).startswith(_STARTS_OF_STREAMS)
    return "duckdb" in sys.modules and (is_compressed or name.endswith(_SCRIPTS_OF_EXPORT))


def undoubled(name: str, listed_folder: str) -> Optional[str]:
    """To empty a folder, DuckDB joins each whole name that `ls` gives to that folder again."""
    is_doubled = "duckdb" in sys.modules and name.startswith(2 * f"{listed_folder}/")
    return name[len(listed_folder) + 1:] if is_doubled else None


class Footers:
    """Which of the unfinished queries may have read which version's Parquet footer.

    A query keeps each footer, and opens the file again to read its rows. Its calls don't say whose
    they are. But until it ends, it keeps open a file whose footer it has read, so those files, in
    the order of their first footers, stand for the queries.
    """

    def __init__(self) -> None:
        self._numbers = itertools.count(1)
        self._open: set[int] = set()
        # A name's last version whose footer was read, when that was, and when for the one before.
        self._reads: dict[str, tuple[int, int, int]] = {}

    def add_reader(self, file: object) -> Callable[[], object]:
        """Gives what to call when the file is closed."""
        self._open.add(number := next(self._numbers))
        return weakref.finalize(file, self._open.discard, number)

    def note_read(self, name: str, version: int) -> None:
        self._reads[name] = version, next(self._numbers), self._last_reads(name, version)[1]

    def is_old(self, name: str, version: int) -> bool:
        """Whether an unfinished query may have an earlier version's footer, and none this one's."""
        own, earlier = self._last_reads(name, version)
        readers = [number for number in self._open.copy() if number < own] if earlier else []
        return bool(readers) and max(readers) < earlier

    def _last_reads(self, name: str, version: int) -> tuple[int, int]:
        known, last, earlier = self._reads.get(name, (version, 0, 0))
        return last, earlier if known == version else last
