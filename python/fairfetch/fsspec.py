"""Regions as files for fsspec, and so for pyarrow, DuckDB and pandas: "fairfetch://REGION".

Those readers name a file anew for each part that they read, and keep its size and footer between.
So that no answer is made of two versions, a filesystem knows only one for each name.
"""

import contextlib
import copy
import datetime
import errno
import io
import os
import weakref
from typing import TYPE_CHECKING, Any, Iterator, Optional, Union

from fsspec import AbstractFileSystem
from fsspec.core import get_compression
from fsspec.utils import stringify_path, tokenize

from . import _shared_jobs
from ._abi import Error, Handle, JobKeywords, Status, check, lib, text
from ._arrow_readers import versions_of_caller
from ._byte_ranges import read_ranges
from ._new_file import NewCompressed, NewFile, NewText, publish
from .file import File
from .job import Job
from .region import Region

if TYPE_CHECKING:
    from typing_extensions import Unpack

Details = dict[str, Any]

_URL = "fairfetch://"
_ERRNOS = {
    Status.NOT_FOUND: errno.ENOENT,
    Status.INVALID: errno.EINVAL,
    Status.DENIED: errno.EACCES,
    Status.EXISTS: errno.EEXIST,
    Status.FULL: errno.ENOSPC,
}


@contextlib.contextmanager
def _as_os_errors(name: str, invalid: int = errno.ENOENT) -> Iterator[None]:
    """A name that no region can have is merely missing, unless it is to be made."""
    try:
        yield
    except Error as error:
        if error.status not in _ERRNOS:
            raise
        number = invalid if error.status == Status.INVALID else _ERRNOS[error.status]
        raise OSError(number, str(error), name) from None


def _refusal(number: int, name: str) -> OSError:
    return OSError(number, os.strerror(number), name)


def _replaced(name: str) -> OSError:
    advice = "call the filesystem's invalidate_cache(), and then make the dataset or query again"
    return OSError(errno.ESTALE, f"it was replaced after this filesystem saw it: {advice}", name)


class _Version:
    """It lasts while any file of that version is open."""

    def __init__(self, region: Region) -> None:
        self.id, self.size = region._id, region.size_bytes


class _OpenFile(File):
    def __init__(self, region: Region, version: _Version, versions: dict[str, int]) -> None:
        """It fails once `versions` has another for its name."""
        super().__init__(region)
        self.version, self._versions = region._id, versions
        self._open_version: Optional[_Version] = version

    def close(self) -> None:
        self._open_version = None
        super().close()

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
    """The tenant's regions, in folders. Another tenant's is "TENANT/NAME".

    It reads through `job`, or else through one that takes the other keywords. Filesystems with the
    same keywords, cluster and credential share that. Once a name that it has opened or described
    is replaced, those calls raise ESTALE, until `invalidate_cache`. Its own changes count as that.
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
        state = {**vars(self), "_versions": self._versions.copy(), "_open_versions": None}
        return object.__new__, (type(self),), state

    def __setstate__(self, state: dict[str, Any]) -> None:
        self.__dict__.update(state)
        self.job: Job = state["job"]
        self._versions: dict[str, int] = state["_versions"]
        self._open_versions: dict[str, weakref.ref[_Version]] = {}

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

    def _handle(self, name: str) -> Handle:
        handle = Handle(lib.ff_close, job := self.job._handle)
        if status := lib.ff_open_cached(job, text(name), handle.out()):
            with _as_os_errors(name):
                check(status)
        return handle

    def _region(self, path: str) -> Region:
        name = self._strip_protocol(path)
        return self.job._adopt(Region(name, self._handle(name), is_published=True))

    def _open_version(self, name: str) -> Optional[_Version]:
        """The known version, if it is open here."""
        reference = self._open_versions.get(name)
        version = reference() if reference else None
        return version if version and version.id == self._versions.get(name) else None

    def _known_version(self, region: Region) -> Region:
        name, version = region.name, region._id
        if self._versions.setdefault(name, version) != version:
            region.close()
            raise _replaced(name)
        if versions_of_caller().setdefault(name, version) != version:
            region.close()
            advice = "make the dataset again, and any FSSpecHandler of your own"
            raise OSError(errno.ESTALE, f"it was replaced after pyarrow read it: {advice}", name)
        return region

    def open(
        self,
        path: Any,
        mode: str = "rb",
        block_size: Optional[int] = None,
        cache_options: object = None,
        compression: Optional[str] = None,
        **options: Any,
    ) -> Any:
        options.setdefault("by_url", str(path).startswith(_URL))  # The base class drops that.
        if "r" in mode:
            return super().open(path, mode, block_size, cache_options, compression, **options)
        if "b" not in mode:
            file = super().open(path, mode, compression=compression, **options)
            return NewText(file.detach(), file.encoding, file.errors, options.get("newline"))
        codec = get_compression(self._strip_protocol(path), compression)
        file = super().open(path, mode, **options)
        return NewCompressed(file, codec) if codec else file

    def _open(
        self,
        path: str,
        mode: str = "rb",
        autocommit: bool = True,
        by_url: bool = False,
        **options: object,
    ) -> Union[File, NewFile]:
        """DuckDB opens by URL, and asks for the size by it, so such a file must stay the name's."""
        if mode != "rb":
            return self._new_file(self._strip_protocol(path), mode, autocommit)
        region = self._known_version(self._region(path))
        version = self._open_version(region.name) or _Version(region)
        self._open_versions[region.name] = weakref.ref(version)
        return _OpenFile(region, version, self._versions if by_url else {})

    def _new_file(self, name: str, mode: str, autocommit: bool) -> NewFile:
        if mode.replace("+", "") not in ("wb", "xb"):
            raise io.UnsupportedOperation(f"a file is written whole, not with mode {mode!r}")
        if self.isdir(name):
            raise _refusal(errno.EISDIR, name)
        if "x" in mode and self.exists(name):
            raise _refusal(errno.EEXIST, name)
        return NewFile(name, lambda source: self._publish(name, source, "w" in mode), autocommit)

    def _publish(self, name: str, source: Any, replace: bool = True) -> None:
        with _as_os_errors(name, invalid=errno.EINVAL):
            publish(self.job, f"/{name}", source, replace)
        self._versions.pop(name, None)

    def cat_ranges(
        self,
        paths: list[str],
        starts: Any,
        ends: Any,
        max_gap: Optional[int] = None,
        on_error: str = "return",
        **options: Any,
    ) -> list[Any]:
        """Opens all the files in one call, and reads all the ranges in another."""
        if not isinstance(paths, list):
            raise TypeError(f"paths must be a list, not {type(paths).__name__}")
        starts, ends = (e if hasattr(e, "__len__") else [e] * len(paths) for e in (starts, ends))
        if not len(paths) == len(starts) == len(ends):
            raise ValueError("there must be one start and one end for each path")
        names = self._strip_protocol(paths)
        try:
            opened = map(self._known_version, self.job.open_many(set(names)))
            regions = {region.name: region for region in opened}
            return read_ranges([(regions[n], slice(a, b)) for n, a, b in zip(names, starts, ends)])
        except (Error, OSError) as error:
            if isinstance(error, Error) and error.status not in _ERRNOS:
                raise
        # One at a time, so that each gets its own error.
        return list(super().cat_ranges(paths, starts, ends, on_error=on_error, **options))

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
        version = self._open_version(self._strip_protocol(path))
        return version.size if version else int(self.info(path)["size"])

    def _details(self, name: str, size_bytes: int = 0) -> Details:
        kind = "directory" if name.endswith("/") else "file"
        return dict(name=name.rstrip("/"), size=size_bytes, type=kind, mtime=self.modified(name))

    def modified(self, path: str) -> datetime.datetime:
        """Now. Regions keep no times, and any other answer would let callers keep stale copies."""
        return datetime.datetime.now(datetime.timezone.utc)

    def info(self, path: str, **options: object) -> Details:
        name = self._strip_protocol(path)
        try:
            with self._known_version(self._region(name)) as region:
                return self._details(name, region.size_bytes)
        except FileNotFoundError:
            if not self._is_folder(name):
                raise
        return self._details(f"{name}/")

    def _is_folder(self, name: str) -> bool:
        return not name or any(self.job.entries(f"{name}/", by_folder=True))

    def ls(
        self, path: str, detail: bool = True, **options: object
    ) -> Union[list[Details], list[str]]:
        prefix = f"{self._strip_protocol(path)}/".lstrip("/")
        entries = list(self.job.entries(prefix, by_folder=True))
        found = [self._details(e.name, e.size_bytes) for e in entries if e.name != prefix]
        if prefix and not entries:
            found = [self.info(path)]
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
        return self.isfile(path) or self._is_folder(self._strip_protocol(path))

    def isdir(self, path: str) -> bool:
        return not self.isfile(path) and self._is_folder(self._strip_protocol(path))

    def isfile(self, path: str) -> bool:
        try:
            self._handle(self._strip_protocol(path))
        except FileNotFoundError:
            return False
        return True

    def makedirs(self, path: str, exist_ok: bool = False) -> None:
        name = self._strip_protocol(path)
        if exist_ok and self.isdir(name):
            return
        if self.isfile(name) or not exist_ok and self._is_folder(name):
            raise _refusal(errno.EEXIST, name)
        self._publish(f"{name}/", io.BytesIO())

    def mkdir(self, path: str, create_parents: bool = True, **options: object) -> None:
        if not create_parents and not self.isdir(self._parent(path)):
            raise _refusal(errno.ENOENT, self._parent(path))
        self.makedirs(path)

    def rmdir(self, path: str) -> None:
        if self.ls(path):
            raise _refusal(errno.ENOTDIR if self.isfile(path) else errno.ENOTEMPTY, path)
        self._delete([f"{self._strip_protocol(path)}/"])

    def _delete(self, names: list[str]) -> None:
        with _as_os_errors(os.path.commonprefix(names)):
            self.job.delete_many(f"/{name}" for name in names)
        for name in names:
            self._versions.pop(name, None)

    def rm_file(self, path: str) -> None:
        self._delete([self._strip_protocol(path)])

    def rm(self, path: Any, recursive: bool = False, maxdepth: Optional[int] = None) -> None:
        """A pattern that is also a file's name means that file alone."""
        if isinstance(path, str) and self.isfile(path):
            return self.rm_file(path)
        names = self._strip_protocol(self.expand_path(path, recursive, maxdepth))
        files = list(filter(self.isfile, names))
        folders = sorted(set(names) - set(files), reverse=True)
        for name in folders:
            if not recursive:
                raise _refusal(errno.EISDIR if self._is_folder(name) else errno.ENOENT, name)
        self._delete(files)
        for name in folders:
            self._remove_if_empty(name)

    def _remove_if_empty(self, folder: str) -> None:
        if folder and self._is_folder(folder) and not self.ls(folder):
            self.rmdir(folder)

    def cp_file(self, path1: str, path2: str, **options: object) -> None:
        if self.isdir(path1):
            return self.makedirs(path2, exist_ok=True)
        with self.open(path1) as source:
            self._publish(self._strip_protocol(path2), source)

    def mv(
        self,
        path1: Any,
        path2: Any,
        recursive: bool = False,
        maxdepth: Optional[int] = None,
        **options: object,
    ) -> None:
        """Renames each file in one step. The base class deletes even what it has not copied."""
        moves = self._moves(path1, path2, recursive, maxdepth)
        files = {old: new for old, new in moves.items() if not self.isdir(old)}
        if len(set(files.values()) - set(files)) < len(files):
            raise OSError(errno.EINVAL, "one of the files that are moved would replace another")
        for old, new in files.items():
            if self.isdir(new):
                raise _refusal(errno.EISDIR, new)
            with _as_os_errors(old, invalid=errno.EINVAL):
                self.job.rename(f"/{old}", f"/{new}", replace=True)
            for name in old, new:
                self._versions.pop(name, None)
        for folder in sorted(set(moves) - set(files), reverse=True):
            self.makedirs(moves[folder], exist_ok=True)
            self._remove_if_empty(folder)

    def _moves(
        self, path1: Any, path2: Any, recursive: bool, maxdepth: Optional[int]
    ) -> dict[str, str]:
        """The new name of each file and folder, by the rules of `copy`."""
        moves: dict[str, str] = {}
        old, new = self._strip_protocol(path1), self._strip_protocol(path2)
        if isinstance(old, list) and isinstance(new, list):
            if len(old) != len(new):
                raise ValueError("there must be one new path for each old one")
            for source, target in zip(path1, path2):
                moves.update(self._moves(source, target, recursive, maxdepth))
            return moves
        if isinstance(old, str) and self.isfile(old):
            if stringify_path(path2).endswith("/") or self.isdir(new):
                new = f"{new}/{old.rpartition('/')[2]}".lstrip("/")
            return {} if old == new else {old: new}
        for source in self.expand_path(path1):
            if f"{new}/".startswith(f"{source}/".lstrip("/")) or self._parent(source) == new:
                raise OSError(errno.EINVAL, f"'{source}' would be moved onto or into itself", new)
            if not recursive and self.isdir(source):
                raise _refusal(errno.EISDIR, source)
        dry_run: Any = copy.copy(self)
        dry_run.cp_file = lambda *pair, **_: moves.update([self._strip_protocol([*pair])])
        dry_run.copy(path1, path2, recursive=recursive, maxdepth=maxdepth)
        return moves
