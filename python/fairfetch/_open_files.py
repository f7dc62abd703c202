"""Which version of a region a caller means, when it names one that is open already.

DuckDB names a file by its URL alone. A query lists it, opens it and asks for its size. Its threads
may then open it again, and ask again before each read, with nothing that tells whose they are.
So while queries read two versions, whatever could mislead one of them makes one fail.
"""

import errno
import inspect
import itertools
import threading
import types
from typing import NamedTuple, Optional

from ._weak import WeakSet
from .file import File
from .region import Region

_numbers = itertools.count()


class OpenedFile(File):
    def __init__(self, region: Region, by_url: bool) -> None:
        super().__init__(region)
        self.version, self.number, self.thread = region._id, next(_numbers), threading.get_ident()
        self.by_url, self.is_queried, self.may_be_misled = by_url, False, False
        self.call = _programs_call()

    def _length_at(self, position: int, size: Optional[int]) -> int:
        if self.may_be_misled:
            raise _replaced(self.name)
        return super()._length_at(position, size)


class _Call(NamedTuple):
    code: types.CodeType
    line: int
    instruction: int


def _programs_call() -> Optional[_Call]:
    """DuckDB's own threads are in none."""
    frame = inspect.currentframe()
    while frame and frame.f_globals.get("__package__") in ("fairfetch", "fsspec"):
        frame = frame.f_back
    return None if frame is None else _Call(frame.f_code, frame.f_lineno, frame.f_lasti)


def _are_ambiguous(files: list[OpenedFile]) -> bool:
    """Threads share their files, so only one that has opened all of them knows which it means."""
    versions, threads = {file.version for file in files}, {file.thread for file in files}
    return len(versions) > 1 and threads != {threading.get_ident()}


def _replaced(name: str) -> OSError:
    advice = "finish or close that query and try again, or open the region by its bare name"
    return OSError(errno.ESTALE, f"it was replaced while a query was reading it: {advice}", name)


class OpenFiles:
    """Those of one filesystem. Thread-safe."""

    def __init__(self) -> None:
        self._files: WeakSet[OpenedFile] = WeakSet()
        self._listed: set[str] = set()
        self._thread = threading.local()  # `listed_at` is where, if it has opened nothing since.

    def _named(self, name: str) -> list[OpenedFile]:
        return [file for file in self._files if file.name == name and not file.closed]

    def note_listed(self, name: str) -> None:
        self._listed.add(name)
        self._thread.listed_at = _programs_call()

    def add(self, region: Region, by_url: bool) -> OpenedFile:
        """Refuses what would make one query read two versions."""
        file = OpenedFile(region, by_url)
        queried = [other for other in self._named(file.name) if by_url and other.is_queried]
        listed_at = vars(self._thread).pop("listed_at", None)
        is_new_scan = listed_at and file.call and listed_at[:2] == file.call[:2]
        others = [other for other in queried if other.version != file.version]
        # A query may have several scans of one name. If this one's is refused and these stay open,
        # they were another's.
        siblings = [o for o in others if (o.thread, o.call) == (file.thread, file.call)]
        for sibling in siblings:
            sibling.call = None
        if siblings or (others and not is_new_scan) or _are_ambiguous([*queried, file]):
            file.close()
            raise _replaced(file.name)
        self._files.add(file)
        return file

    def size(self, name: str, by_url: bool) -> Optional[int]:
        """Of the open file that this thread opened last, or else any thread."""
        thread, files = threading.get_ident(), self._named(name)
        may_be_query = by_url and name in self._listed
        if may_be_query:
            files = [file for file in files if file.by_url] or files
            if _are_ambiguous(files):
                raise _replaced(name)
        file = max(files, key=lambda f: (f.thread == thread, f.number), default=None)
        if file is None:
            return None
        if may_be_query and file.may_be_misled:
            raise _replaced(name)
        # Only the first time is it sure who asks. DuckDB may also go on to fill its cache, which
        # gives the bytes to any query on this URL.
        if may_be_query and file.is_queried:
            for other in files:
                other.may_be_misled |= other.is_queried and other.version != file.version
        file.is_queried |= may_be_query and file.thread == thread
        return file.size
