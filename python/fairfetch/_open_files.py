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
    def __init__(self, region: Region) -> None:
        super().__init__(region)
        self.version, self.number, self.thread = region._id, next(_numbers), threading.get_ident()
        self.is_queried = False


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
        file = OpenedFile(region)
        listers = self._listers.get(file.name, set())
        if by_url and file.thread not in listers:
            queried = {other.version for other in self._named(file.name) if other.is_queried}
            if queried and file.version not in queried:
                file.close()
                message = "the region was replaced while a query was reading it: run that again"
                raise OSError(errno.ESTALE, message, file.name)
        if by_url:
            listers.clear()
        self._files.add(file)
        return file

    def size(self, name: str, by_url: bool) -> Optional[int]:
        """Of the open file that this thread opened last, or else any thread."""
        thread = threading.get_ident()
        file = max(self._named(name), key=lambda f: (f.thread == thread, f.number), default=None)
        if file is None:
            return None
        file.is_queried |= by_url and name in self._listers and file.thread == thread
        return file.size
