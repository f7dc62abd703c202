"""Which version of a region a caller means, when it names one that is open already.

DuckDB names a file by its URL alone. A query lists it, opens it and asks for its size. Its threads
may then open it again, and ask again before each read, with nothing that tells whose they are.
"""

import errno
import itertools
import threading
from typing import Optional

from ._weak import WeakSet
from .file import File
from .region import Region

_numbers = itertools.count()


class OpenedFile(File):
    def __init__(self, region: Region, by_url: bool) -> None:
        super().__init__(region)
        self.version, self.number, self.thread = region._id, next(_numbers), threading.get_ident()
        self.by_url, self.is_queried = by_url, False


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
        # By name, the threads that have listed it since it was last opened.
        self._listers: dict[str, set[int]] = {}

    def _named(self, name: str) -> list[OpenedFile]:
        return [file for file in self._files if file.name == name and not file.closed]

    def note_listed(self, name: str) -> None:
        self._listers.setdefault(name, set()).add(threading.get_ident())

    def add(self, region: Region, by_url: bool) -> OpenedFile:
        """Refuses what would make one query read two versions."""
        file = OpenedFile(region, by_url)
        listers = self._listers.get(file.name, set())
        queried = [other for other in self._named(file.name) if by_url and other.is_queried]
        is_new_query = file.thread in listers
        is_stray = queried and not is_new_query and all(o.version != file.version for o in queried)
        if is_stray or _are_ambiguous([*queried, file]):
            file.close()
            raise _replaced(file.name)
        if by_url:
            listers.clear()
        self._files.add(file)
        return file

    def size(self, name: str, by_url: bool) -> Optional[int]:
        """Of the open file that this thread opened last, or else any thread."""
        thread, files = threading.get_ident(), self._named(name)
        if by_url and name in self._listers:
            files = [file for file in files if file.by_url] or files
            if _are_ambiguous(files):
                raise _replaced(name)
        file = max(files, key=lambda f: (f.thread == thread, f.number), default=None)
        if file is None:
            return None
        file.is_queried |= by_url and name in self._listers and file.thread == thread
        return file.size
