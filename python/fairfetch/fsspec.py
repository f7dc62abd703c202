"""Regions as files for fsspec, and so for pyarrow, DuckDB and pandas: "fairfetch://REGION"."""

import contextlib
import datetime
import errno
import io
import threading
from typing import TYPE_CHECKING, Any, Optional, Union

from fsspec import AbstractFileSystem

from ._abi import Error, JobKeywords, Status
from ._open_files import OpenFiles
from .file import File
from .job import Job
from .region import Region

if TYPE_CHECKING:
    from typing_extensions import Unpack

Details = dict[str, Any]

_LINGER_SECONDS = 0.5
_ERRNOS = {
    Status.NOT_FOUND: errno.ENOENT,
    Status.INVALID: errno.ENOENT,  # No region can have that name.
    Status.DENIED: errno.EACCES,
}


def _is_url(path: object) -> bool:
    return str(path).startswith("fairfetch://")


class FileSystem(AbstractFileSystem):  # type: ignore[misc]
    """One read-only folder, which lists the tenant's regions. Another's is "TENANT/NAME".

    It reads through `job`, or else through its own, which takes the other keywords.
    """

    protocol = "fairfetch"

    def __init__(self, job: Optional[Job] = None, **keywords: "Unpack[JobKeywords]") -> None:
        if job is not None and keywords:
            raise TypeError(f"a job that is given already has its {', '.join(keywords)}")
        super().__init__()
        self.job = Job(**keywords) if job is None else job
        self._files = OpenFiles()
        self._closer: Optional[threading.Timer] = None

    @classmethod
    def _strip_protocol(cls, path: Any) -> Any:
        stripped = super()._strip_protocol(path)
        return stripped.lstrip("/") if isinstance(stripped, str) else stripped

    def unstrip_protocol(self, name: str) -> str:
        self._files.note_listed(self._strip_protocol(name))
        return str(super().unstrip_protocol(name))

    def _region(self, path: str) -> Region:
        name = self._strip_protocol(path)
        try:
            return self.job.open(name)
        except Error as error:
            if error.status not in _ERRNOS:
                raise
            raise OSError(_ERRNOS[error.status], str(error), name) from None

    def open(self, path: Any, *arguments: Any, **options: Any) -> Any:
        # Only such a call can be DuckDB's. The base class drops the protocol.
        options.setdefault("by_url", _is_url(path) and arguments == ("rb",) and not options)
        return super().open(path, *arguments, **options)

    def _open(self, path: str, mode: str = "rb", by_url: bool = False, **options: object) -> File:
        if mode != "rb":
            raise io.UnsupportedOperation(f"regions open for reading only, not with mode {mode!r}")
        return self._files.add(self._region(path), by_url)

    def size(self, path: str) -> int:
        """Of the version that is open here, if one is. `info` always asks.

        This is how DuckDB learns the size of a file that it has open, again before every read.
        """
        size = self._files.size(self._strip_protocol(path), _is_url(path))
        return int(self.info(path)["size"]) if size is None else size

    def _details(self, name: str, size_bytes: int) -> Details:
        return {"name": name, "size": size_bytes, "type": "file", "mtime": self.modified(name)}

    def modified(self, path: str) -> datetime.datetime:
        """Now. Regions keep no times, and any other answer would let callers keep stale copies."""
        return datetime.datetime.now(datetime.timezone.utc)

    def info(self, path: str, **options: object) -> Details:
        if not self._strip_protocol(path):
            return {"name": "", "size": 0, "type": "directory"}
        region = self._region(path)
        self._linger(region)
        return self._details(region.name, region.size_bytes)

    def _linger(self, region: Region) -> None:
        """Keeps it open for a moment. A node's first open and last close each write to etcd."""
        closer = threading.Timer(_LINGER_SECONDS, region.close)
        closer.daemon = True
        with contextlib.suppress(RuntimeError):  # With no thread, it closes at the next call.
            closer.start()
        earlier, self._closer = self._closer, closer
        if earlier is not None:
            earlier.cancel()  # Its region closes with its last reference.

    def ls(
        self, path: str, detail: bool = True, **options: object
    ) -> Union[list[Details], list[str]]:
        if self._strip_protocol(path):
            found = [self.info(path)]
        else:
            found = [self._details(entry.name, entry.size_bytes) for entry in self.job.regions()]
        return found if detail else [details["name"] for details in found]

    # The base class would answer False to any error, and so hide its cause.
    def exists(self, path: str, **options: object) -> bool:
        try:
            self.info(path)
        except FileNotFoundError:
            return False
        return True

    def isdir(self, path: str) -> bool:
        return not self._strip_protocol(path)

    def isfile(self, path: str) -> bool:
        return not self.isdir(path) and self.exists(path)
