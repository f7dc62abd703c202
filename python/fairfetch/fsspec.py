"""Regions as files for fsspec, and so for pyarrow, DuckDB and pandas: "fairfetch://REGION".

Those readers name a file anew for each part that they read, and keep its size and footer between.
So that no answer is made of two versions, a filesystem knows only one for each name.
"""

import contextlib
import datetime
import errno
import io
import threading
from typing import TYPE_CHECKING, Any, Optional, Union

from fsspec import AbstractFileSystem
from fsspec.utils import stringify_path, tokenize

from . import _shared_jobs
from ._abi import Error, JobKeywords, Status
from ._arrow_readers import versions_of_caller
from ._weak import WeakSet
from .file import File
from .job import Job
from .region import Region

if TYPE_CHECKING:
    from typing_extensions import Unpack

Details = dict[str, Any]

_URL = "fairfetch://"
_LINGER_SECONDS = 0.5
_ERRNOS = {
    Status.NOT_FOUND: errno.ENOENT,
    Status.INVALID: errno.ENOENT,  # No region can have that name.
    Status.DENIED: errno.EACCES,
}


def _replaced(name: str) -> OSError:
    advice = "call the filesystem's invalidate_cache(), and then make the dataset or query again"
    return OSError(errno.ESTALE, f"it was replaced after this filesystem saw it: {advice}", name)


class _OpenFile(File):
    def __init__(self, region: Region, versions: Optional[dict[str, int]]) -> None:
        """It fails once `versions` has another for its name."""
        super().__init__(region)
        self.version, self._versions = region._id, {} if versions is None else versions

    def _length_at(self, position: int, size: Optional[int]) -> int:
        if self._versions.get(self.name, self.version) != self.version:
            raise _replaced(self.name)
        return super()._length_at(position, size)


class _SharingJobs(type(AbstractFileSystem)):  # type: ignore[misc]
    """fsspec keeps `skip_instance_cache` from a filesystem, and here it means a job of its own."""

    def __call__(cls, *arguments: Any, **keywords: Any) -> Any:
        own = {"shares_job": False} if keywords.get("skip_instance_cache") else {}
        return super().__call__(*arguments, **keywords, **own)


class FileSystem(AbstractFileSystem, metaclass=_SharingJobs):  # type: ignore[misc]
    """One read-only folder, which lists the tenant's regions. Another's is "TENANT/NAME".

    It reads through `job`, or else through one that takes the other keywords. Filesystems with the
    same keywords, cluster and credential share that. Once a name that it has opened or described
    is replaced, those calls raise ESTALE, until `invalidate_cache`.
    """

    protocol = "fairfetch"
    cachable = False  # Each reader gets its own versions.

    def __init__(
        self, job: Optional[Job] = None, shares_job: bool = True, **keywords: "Unpack[JobKeywords]"
    ) -> None:
        if job is not None and keywords:
            raise TypeError(f"a job that is given already has its {', '.join(keywords)}")
        super().__init__()
        if job is None:
            job = _shared_jobs.shared_job(keywords) if shares_job else Job(**keywords)
        self.__setstate__({"job": job, "_versions": {}, "_token": tokenize(job._handle._token)})

    def __reduce__(self) -> tuple[Any, ...]:
        """Keeps the job and the versions, whatever the environment is where it is loaded."""
        state = {**vars(self), "_versions": self._versions.copy(), "_files": None, "_closer": None}
        return object.__new__, (type(self),), state

    def __setstate__(self, state: dict[str, Any]) -> None:
        self.__dict__.update(state)
        self.job: Job = state["job"]
        self._versions: dict[str, int] = state["_versions"]
        self._files: WeakSet[_OpenFile] = WeakSet()
        self._closer: Optional[threading.Timer] = None

    @property
    def _fs_token(self) -> str:
        """What fsspec and dask compare filesystems by. Theirs leaves out the environment."""
        return str(self._token)

    @classmethod
    def clear_instance_cache(cls) -> None:
        _shared_jobs.jobs.clear()

    def invalidate_cache(self, path: Optional[str] = None) -> None:
        """Lets one name, or all, mean a newer version. Make datasets and queries again after it.

        It is the caller's word that no unfinished query will go on. DuckDB would apply its old
        footer to the new version, as it does with a local file, and its calls don't show that.
        """
        if name := self._strip_protocol(path or ""):
            self._versions.pop(name, None)
        else:
            self._versions.clear()

    @classmethod
    def _strip_protocol(cls, path: Any) -> Any:
        """The base class would also strip "fairfetch::", with which a name may begin."""
        if isinstance(path, list):
            return [cls._strip_protocol(each) for each in path]
        return stringify_path(path).removeprefix(_URL).strip("/")

    def _region(self, path: str) -> Region:
        name = self._strip_protocol(path)
        try:
            return self.job.open(name)
        except Error as error:
            if error.status not in _ERRNOS:
                raise
            raise OSError(_ERRNOS[error.status], str(error), name) from None

    def _known_version(self, path: str) -> Region:
        region = self._region(path)
        name, version = region.name, region._id
        if self._versions.setdefault(name, version) != version:
            region.close()
            raise _replaced(name)
        if versions_of_caller().setdefault(name, version) != version:
            region.close()
            advice = "make the dataset again, and any FSSpecHandler of your own"
            raise OSError(errno.ESTALE, f"it was replaced after pyarrow read it: {advice}", name)
        return region

    def open(self, path: Any, *arguments: Any, **options: Any) -> Any:
        options.setdefault("by_url", str(path).startswith(_URL))  # The base class drops that.
        return super().open(path, *arguments, **options)

    def _open(self, path: str, mode: str = "rb", by_url: bool = False, **options: object) -> File:
        """DuckDB opens by URL, and asks for the size by it, so such a file must stay the name's."""
        if mode != "rb":
            raise io.UnsupportedOperation(f"regions open for reading only, not with mode {mode!r}")
        file = _OpenFile(self._known_version(path), self._versions if by_url else None)
        self._files.add(file)
        return file

    def cat_file(
        self, path: str, start: Optional[int] = None, end: Optional[int] = None, **options: Any
    ) -> bytes:
        """As a slice would. The base class reads to the end if `end` is before `start`."""
        with self.open(path, "rb", **options) as file:
            start, end = (max(file.size + at, 0) if at and at < 0 else at for at in (start, end))
            position = file.seek(start) if start else 0
            content: bytes = file.read(-1 if end is None else max(end - position, 0))
            return content

    def size(self, path: str) -> int:
        """It asks only if the known version isn't open here. DuckDB calls it before every read."""
        version = self._versions.get(self._strip_protocol(path))
        sizes = (file.size for file in self._files if file.version == version and not file.closed)
        size = next(sizes, None)
        return int(self.info(path)["size"]) if size is None else size

    def _details(self, name: str, size_bytes: int) -> Details:
        return {"name": name, "size": size_bytes, "type": "file", "mtime": self.modified(name)}

    def modified(self, path: str) -> datetime.datetime:
        """Now. Regions keep no times, and any other answer would let callers keep stale copies."""
        return datetime.datetime.now(datetime.timezone.utc)

    def info(self, path: str, **options: object) -> Details:
        if not self._strip_protocol(path):
            return {"name": "", "size": 0, "type": "directory"}
        region = self._known_version(path)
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

    def find(
        self,
        path: str,
        maxdepth: Optional[int] = None,
        withdirs: bool = False,
        detail: bool = False,
        **options: Any,
    ) -> Union[dict[str, Details], list[str]]:
        """With `withdirs`, names begin with `path`, even "/". pyarrow cuts that much off each."""
        root = stringify_path(path) if withdirs and not self._strip_protocol(path) else ""
        found = super().find(path, maxdepth, withdirs, detail=True, **options)
        named = {root + name: {**each, "name": root + name} for name, each in found.items()}
        return named if detail else list(named)

    # The base class would answer False to any error, and so hide its cause.
    def exists(self, path: str, **options: object) -> bool:
        try:
            if not self.isdir(path):
                self._linger(self._region(path))
        except FileNotFoundError:
            return False
        return True

    def isdir(self, path: str) -> bool:
        return not self._strip_protocol(path)

    def isfile(self, path: str) -> bool:
        return not self.isdir(path) and self.exists(path)
