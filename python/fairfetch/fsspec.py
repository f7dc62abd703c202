"""Regions as files for fsspec, and so for pyarrow, DuckDB and pandas: "fairfetch://REGION"."""

import datetime
import errno
import io
import threading
import weakref
from typing import TYPE_CHECKING, Any, Optional, Union

from fsspec import AbstractFileSystem

from ._abi import Error, JobKeywords, Status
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
        self._newest: weakref.WeakValueDictionary[str, File] = weakref.WeakValueDictionary()
        self._closer: Optional[threading.Timer] = None

    @classmethod
    def _strip_protocol(cls, path: Any) -> Any:
        stripped = super()._strip_protocol(path)
        return stripped.lstrip("/") if isinstance(stripped, str) else stripped

    def _region(self, path: str) -> Region:
        name = self._strip_protocol(path)
        try:
            return self.job.open(name)
        except Error as error:
            if error.status not in _ERRNOS:
                raise
            raise OSError(_ERRNOS[error.status], str(error), name) from None

    def _open(self, path: str, mode: str = "rb", **options: object) -> File:
        if mode != "rb":
            raise io.UnsupportedOperation(f"regions open for reading only, not with mode {mode!r}")
        file = File(self._region(path))
        self._newest[file.name] = file
        return file

    def size(self, path: str) -> int:
        """Of the version that was last opened here, while that file is open. `info` always asks.

        This is how DuckDB learns the size of a file that it has open, again before every read.
        """
        file = self._newest.get(self._strip_protocol(path))
        return int(self.info(path)["size"]) if file is None or file.closed else file.size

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
