"""Regions as files for fsspec, and so for pyarrow, DuckDB and pandas: "fairfetch://REGION".

Those readers name a file anew for each part that they read, and keep its size and footer between.
So that no answer is made of two versions, a filesystem knows only one for each name.
"""

import contextlib
import copy
import datetime
import errno
import hashlib
import io
import itertools
import os
import shutil
import weakref
from glob import has_magic
from typing import TYPE_CHECKING, Any, Callable, MutableMapping, Optional, Union

from fsspec import AbstractFileSystem, FSMap
from fsspec.callbacks import Callback
from fsspec.implementations.cached import CachingFileSystem
from fsspec.utils import stringify_path, tokenize

from fairfetch._core.abi import Error, Handle, JobKeywords, Status, check, lib, text
from fairfetch._core.calls import arguments_of, caller_of
from fairfetch._files import shared_jobs as _shared_jobs
from fairfetch._files.arrow_readers import versions_of_caller
from fairfetch._files.byte_ranges import read_ranges
from fairfetch._files.duckdb import Footers, is_duckdb_calling, undoubled, with_single_slashes
from fairfetch._files.file_names import (
    ERRNOS, as_os_errors, folders_of, unrooted, whole_folders, without_states,
)
from fairfetch._files.new_file import NewFile, NewFiles, NewText, adapt_codecs
from fairfetch._files.new_version import NewVersion
from fairfetch._files.trained_tables import copy_with_states, has_states
from fairfetch.file import File
from fairfetch.job import Job
from fairfetch.region import STEP_BYTES, Region

if TYPE_CHECKING:
    from typing_extensions import Unpack

Details = dict[str, Any]

_URL = "fairfetch://"
# Of one call. With the cached ones, they stay well within the regions that a process may have open.
_MOST_FILES_AT_ONCE = 1024
# Every filesystem takes these. This one keeps no listings, and has no coroutines.
_UNUSED_KEYWORDS = "asynchronous", "use_listings_cache", "listings_expiry_time", "max_paths"


def _refusal(number: int, name: str) -> OSError:
    return OSError(number, os.strerror(number), name)


def _replaced(name: str) -> OSError:
    advice = "call the filesystem's invalidate_cache(), and then make the dataset or query again"
    return OSError(errno.ESTALE, f"it was replaced after this filesystem saw it: {advice}", name)


def _is_mapper_reading() -> bool:
    """Zarr takes a chunk that its mapper can't read for one of zeros, and may write those back.

    fsspec.get_mapper makes a mapper without asking the filesystem for a subclass.
    """
    return bool(arguments_of(FSMap.__getitem__) or arguments_of(FSMap.getitems))


class _Version:
    """It lasts while any file of that version is open."""

    def __init__(self, region: Region) -> None:
        self.id, self.size = region._id, region.size_bytes


class _OpenFile(File):
    def __init__(self, region: Region, version: _Version) -> None:
        super().__init__(region)
        self.version = region._id
        self._open_version: Optional[_Version] = version

    def close(self) -> None:
        self._open_version = None
        super().close()


class _OpenUrl(_OpenFile):
    """As DuckDB opens a file. It asks for the size by URL too, so this must stay the name's."""

    def __init__(self, region: Region, version: _Version, files: "FileSystem") -> None:
        super().__init__(region, version)
        self._versions, self._footers = files._versions, files._footers
        self._end_reader: Optional[Callable[[], object]] = None
        self._read_bytes = 0  # In order from the start, which needs no footer.
        self._has_right_footer = False

    def close(self) -> None:
        if self._end_reader:
            self._end_reader()
        super().close()

    def _length_at(self, position: int, size: Optional[int]) -> int:
        if self._versions.get(self.name, self.version) != self.version:
            raise _replaced(self.name)
        return super()._length_at(position, size)

    def read_at(self, position: int, size: Optional[int] = -1) -> bytes:
        content = super().read_at(position, size)
        is_footer = content.endswith(b"PAR1") and position + len(content) == self.region.size_bytes
        if is_footer and is_duckdb_calling():
            self._end_reader = self._end_reader or self._footers.add_reader(self, self.name)
            self._footers.note_read(self.name, self.version)
            self._has_right_footer = True
        elif position > self._read_bytes and not self._has_right_footer:
            if self._footers.is_old(self.name, self.version) and is_duckdb_calling():
                advice = "drop the queries that were unfinished at that time, on every cursor"
                raise OSError(errno.ESTALE, f"it was replaced under a query: {advice}", self.name)
            self._has_right_footer = True
        if position == self._read_bytes:
            self._read_bytes += len(content)
        return content


class _SharingJobs(type(AbstractFileSystem)):  # type: ignore[misc]
    """fsspec keeps `skip_instance_cache` from a filesystem, and here it means a job of its own."""

    def __call__(cls, *arguments: Any, **keywords: Any) -> Any:
        own = {"shares_job": False} if keywords.get("skip_instance_cache") else {}
        used = {name: value for name, value in keywords.items() if name not in _UNUSED_KEYWORDS}
        return super().__call__(*arguments, **used, **own)


class FileSystem(AbstractFileSystem, metaclass=_SharingJobs):  # type: ignore[misc]
    """The tenant's regions, in folders. Another tenant's is "TENANT/NAME", and "/NAME" its own.

    It reads through `job`, or else through one that takes the other keywords. Filesystems with the
    same keywords, cluster and credential share that. Once a name that it has opened or described
    is replaced, those calls raise ESTALE, until `invalidate_cache`. Its own changes count as that.
    A mapper reads only whole files, and always gets the latest.

    Reading. After `invalidate_cache`, an old dataset, query or FSSpecHandler goes on raising, since
    it has the old footer. So do DuckDB's new queries of that Parquet file while an old one is
    unfinished on any cursor, which the cursor's next statement ends. An open file keeps its sealed
    version, but one that DuckDB has opened by URL fails once the filesystem has moved on. Up to
    2,048 files stay open for a minute, so that the next query finds their blocks.

    Writing. A file that is opened with "wb" or "xb" gathers in $TMPDIR, and appears, sealed, when
    it is closed. It doesn't if a write to it fails, if it or its writer is dropped without a
    `close`, or if it is closed by the end of any `with` block that has raised, even if that hands
    the `close` to another thread or task. That `close` raises the block's exception again, so one
    that returns has kept its file. sys.exit and a generator's `close` raise too, so close a
    finished file before them.

    A transaction takes the room for all its files before it publishes the first, and raises if one
    is still open. It also covers the filesystems of the same job that its thread makes meanwhile,
    as fsspec.open and pandas do for a URL, but no other process or pickled copy. Begin it on this
    filesystem, since the wrappers "filecache" and "dir" don't pass theirs on.

    Names. A listing spells them as the caller spelled their folder. A pattern that is also the name
    of a file or a folder means that alone, except to `glob`. In "NAME/*", NAME is a folder and
    never the tenant: "/*" finds the tenant's own files.

    DuckDB. Empty a folder with `rm` before a COPY with OVERWRITE, and give `read_parquet` with
    `union_by_name` its list of URLs in SQL. A build that exports no symbols is refused a COPY to a
    compressed CSV or JSON file.
    """

    protocol = "fairfetch"
    cachable = False  # Each reader gets its own versions.
    _transaction: object
    _transacting_process = 0
    _made_within: Optional[NewFiles] = None
    _listed_by_url = ""  # The last such folder.

    def __init__(
        self, job: Optional[Job] = None, shares_job: bool = True, **keywords: "Unpack[JobKeywords]"
    ) -> None:
        if job is not None and keywords:
            raise TypeError(f"a job that is given already has its {', '.join(keywords)}")
        super().__init__()
        if job is None:
            job = _shared_jobs.shared_job(keywords) if shares_job else Job(**keywords)
        self.__setstate__({"job": job, "_versions": {}, "_token": tokenize(job._handle._token)})
        self._made_within = NewFiles.innermost(job) if shares_job else None

    def __reduce__(self) -> tuple[Any, ...]:
        """Keeps the job and the versions, whatever the environment is where it is loaded."""
        state = dict(vars(self), _open_versions=None, _footers=None, _duckdbs_files=None)
        state.update(_versions=self._versions.copy(), _made_within=None)
        state.update(_transaction=None, _transacting_process=0)
        return object.__new__, (type(self),), state

    def __copy__(self) -> "FileSystem":
        """Unlike a pickle, it is within this one's transaction for as long as that lasts."""
        make, arguments, state = self.__reduce__()
        twin: FileSystem = make(*arguments)
        twin.__setstate__(state)
        twin._made_within = self.transaction if self._intrans else self._outer_transaction
        return twin

    def __setstate__(self, state: dict[str, Any]) -> None:
        self.__dict__.update(state)
        self.job: Job = state["job"]
        self._versions: dict[str, int] = state["_versions"]
        self._open_versions: dict[str, weakref.ref[_Version]] = {}
        self._footers = Footers()
        self._duckdbs_files: MutableMapping[str, NewFile] = weakref.WeakValueDictionary()
        self._unpublished_copies: set[str] = set()  # The names of those, and of failed ones.

    @property
    def _intrans(self) -> bool:
        """A forked child is outside its parent's transaction, which would never see its files."""
        return self._transacting_process == os.getpid()

    @_intrans.setter
    def _intrans(self, has_begun: bool) -> None:
        self._transacting_process = os.getpid() if has_begun else 0

    @property
    def transaction(self) -> NewFiles:
        """Debian's fsspec has no `transaction_type`."""
        if not isinstance(self._transaction, NewFiles) or self._transaction.process != os.getpid():
            self._transaction = NewFiles(self)
        return self._transaction

    @property
    def _outer_transaction(self) -> Optional[NewFiles]:
        """With other protocols, `fsspec.open` gets the very filesystem that has the transaction."""
        return self._made_within if self._made_within and self._made_within.is_open else None

    @property
    def _fs_token(self) -> str:
        """What fsspec and dask compare filesystems by. Theirs leaves out the environment."""
        return str(self._token)

    @classmethod
    def clear_instance_cache(cls) -> None:
        _shared_jobs.jobs.clear()

    def invalidate_cache(self, path: Optional[str] = None) -> None:
        """Lets the names at or under `path` mean newer versions. Then make queries again."""
        name = unrooted(self._strip_protocol(path or ""))
        if self._versions.pop(name, None) is None:
            folder = f"{name}/".lstrip("/")
            for below in [known for known in self._versions.copy() if known.startswith(folder)]:
                self._versions.pop(below, None)

    @classmethod
    def _strip_protocol(cls, path: Any) -> Any:
        """The base class would also strip "fairfetch::", with which a name may begin.

        A leading "/" stays, since callers join other names to this one. They compare it with listed
        names too, so those are spelled as their folder was.
        """
        if isinstance(path, list):
            return [cls._strip_protocol(each) for each in path]
        name = with_single_slashes(stringify_path(path).removeprefix(_URL))
        return (f"/{unrooted(name)}" if name.startswith("/") else name).rstrip("/")

    def _handle(self, name: str) -> Handle:
        handle = Handle(lib.ff_close, job := self.job._handle)
        if status := lib.ff_open_cached(job, text(name), handle.out()):
            with as_os_errors(name):
                check(status)
        return handle

    def _region(self, path: str) -> Region:
        name = self._strip_protocol(path)
        return self.job._adopt(Region(unrooted(name), self._handle(name), is_published=True))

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
        file = super().open(path, mode, block_size, cache_options, compression, **options)
        if "r" in mode or "b" in mode:
            return file
        return NewText(file.detach(), file.encoding, file.errors, options.get("newline"))

    def _open(
        self,
        path: str,
        mode: str = "rb",
        autocommit: bool = True,
        by_url: bool = False,
        is_exclusive: bool = False,
        **options: object,
    ) -> Union[File, NewFile]:
        if mode != "rb":
            mode = "xb" if is_exclusive else mode
            return self._new_file(self._strip_protocol(path), mode, autocommit, by_url)
        region = self._known_version(self._region(path))
        version = self._open_version(region.name) or _Version(region)
        if region.kind == "sealed":  # Another may grow.
            self._open_versions[region.name] = weakref.ref(version)
        return _OpenUrl(region, version, self) if by_url else _OpenFile(region, version)

    def _new_file(self, name: str, mode: str, autocommit: bool, by_url: bool) -> NewFile:
        if mode.replace("+", "") not in ("wb", "xb"):
            raise io.UnsupportedOperation(f"a file is written whole, not with mode {mode!r}")
        if self.isdir(name):
            raise _refusal(errno.EISDIR, name)
        if "x" in mode and self.exists(name):
            raise _refusal(errno.EEXIST, name)
        adapt_codecs()
        is_duckdbs = by_url and is_duckdb_calling()
        outer = self._outer_transaction if autocommit else None
        version = self._new_version(name, "w" in mode)
        file = NewFile(version, autocommit and not outer, is_duckdbs, reads="+" in mode)
        if outer:
            outer.files.append(file)
        if is_duckdbs:
            self._duckdbs_files[name] = file
            self._unpublished_copies.add(name)
        return file

    # For the mode "create" the base class only looks first, so two such calls could both succeed.
    def pipe_file(self, path: str, value: Any, mode: str = "overwrite", **options: Any) -> None:
        super().pipe_file(path, value, is_exclusive=mode == "create", **options)

    def put_file(
        self, lpath: Any, rpath: Any, callback: Any = None, mode: str = "overwrite", **options: Any
    ) -> None:
        if mode == "create" and self.exists(rpath):  # It may be a folder.
            raise _refusal(errno.EEXIST, rpath)
        options["is_exclusive"] = mode == "create"
        super().put_file(lpath, rpath, Callback.as_callback(callback), **options)

    def _unfinished_copy(self, name: str) -> Optional[NewFile]:
        """DuckDB asks by name for the size of a file that it writes, and to remove a failed one."""
        file = self._duckdbs_files.get(name)
        is_unfinished = file is not None and not file.closed and not file._is_finished
        return file if is_unfinished and is_duckdb_calling() else None

    def _new_version(self, name: str, replace: bool = True) -> NewVersion:
        return NewVersion(self.job, name, replace, lambda: self._forget(name))

    def _forget(self, name: str) -> None:
        self._versions.pop(unrooted(name), None)
        self._unpublished_copies.discard(name)
        if outer := self._outer_transaction:
            outer.fs._forget(name)

    def cat_ranges(
        self,
        paths: list[str],
        starts: Any,
        ends: Any,
        max_gap: Optional[int] = None,
        on_error: str = "return",
        **options: Any,
    ) -> list[Any]:
        """Opens up to 1,024 files in one call, and reads all their ranges in another."""
        if not isinstance(paths, list):
            raise TypeError(f"paths must be a list, not {type(paths).__name__}")
        starts, ends = (e if hasattr(e, "__len__") else [e] * len(paths) for e in (starts, ends))
        if not len(paths) == len(starts) == len(ends):
            raise ValueError("there must be one start and one end for each path")
        names = self._strip_protocol(paths)
        try:
            return self._read_ranges(names, [slice(a, b) for a, b in zip(starts, ends)])
        except (Error, OSError) as error:
            if isinstance(error, Error) and error.status not in ERRNOS:
                raise
        # One at a time, so that each gets its own error.
        return list(super().cat_ranges(paths, starts, ends, on_error=on_error, **options))

    def _read_ranges(self, names: list[str], parts: list[slice]) -> list[bytes]:
        places: dict[str, list[int]] = {}
        for at, name in enumerate(names):
            places.setdefault(name, []).append(at)
        distinct, contents = list(places), dict[int, bytes]()
        for first in range(0, len(distinct), _MOST_FILES_AT_ONCE):
            with contextlib.ExitStack() as opened:
                ranges = {}
                for region in self.job.open_many(distinct[first:first + _MOST_FILES_AT_ONCE]):
                    ranges.update({at: (region, parts[at]) for at in places[region.name]})
                    region.name = unrooted(region.name)
                    self._known_version(opened.enter_context(region))
                contents.update(zip(ranges, read_ranges(list(ranges.values()))))
        return [contents[at] for at in range(len(names))]

    def _follow_mapper(self, path: str) -> None:
        """Before a whole file is read. That mixes no versions, so a mapper gets the latest."""
        if _is_mapper_reading():
            self._forget(self._strip_protocol(path))

    def cat(self, path: Any, *arguments: Any, **options: Any) -> Any:
        """To a mapper it gives an outage or a denial as an Error, which it never omits."""
        if not _is_mapper_reading():
            return super().cat(path, *arguments, **options)
        try:
            found = super().cat(path, *arguments, **options)
            for each in found.values() if isinstance(found, dict) else ():
                if isinstance(each, (Error, PermissionError)):
                    raise each
        except PermissionError as error:
            raise Error(Status.DENIED, str(error)) from None
        return found

    def get_file(self, rpath: str, *arguments: Any, **options: Any) -> None:
        self._follow_mapper(rpath)  # A cache may be between the two.
        super().get_file(rpath, *arguments, **options)

    def cat_file(
        self, path: str, start: Optional[int] = None, end: Optional[int] = None, **options: Any
    ) -> bytes:
        """As a slice would. The base class reads to the end if `end` is before `start`."""
        if start is None and end is None:
            self._follow_mapper(path)
        with self.open(path, "rb", by_url=False, **options) as file:
            start, end = (max(file.size + at, 0) if at and at < 0 else at for at in (start, end))
            position = file.seek(start) if start else 0
            content: bytes = file.read(-1 if end is None else max(end - position, 0))
            return content

    def size(self, path: str) -> int:
        """It asks only if the known version isn't open here. DuckDB calls it before every read."""
        name = self._strip_protocol(path)
        if version := self._open_version(unrooted(name)):
            return version.size
        unfinished = self._unfinished_copy(name)
        return unfinished.tell() if unfinished else int(self.info(path)["size"])

    def _details(self, name: str, size_bytes: int = 0) -> Details:
        kind = "directory" if name.endswith("/") else "file"
        return dict(name=name.rstrip("/"), size=size_bytes, type=kind, mtime=self.modified(name))

    def modified(self, path: str) -> datetime.datetime:
        """Now. Regions keep no times, and any other answer would let callers keep stale copies."""
        return datetime.datetime.now(datetime.timezone.utc)

    def ukey(self, path: str) -> str:
        """Stays the same while the bytes do. A cache that checks its files asks for the latest."""
        if arguments_of(CachingFileSystem._check_file) is not None:
            self._forget(self._strip_protocol(path))
        self._follow_mapper(path)
        if self.isdir(path):
            return str(super().ukey(path))
        with self.open(self._strip_protocol(path)) as file:
            key = hashlib.sha256(b"%d" % file.version)
            while file.region.kind != "sealed" and (part := file.read(STEP_BYTES)):
                key.update(part)
        return key.hexdigest()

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
        return self._listed_as(name) is not None

    def _listed_as(self, folder: str) -> Optional[str]:
        """How a job's listing spells that folder, which it never does with the tenant's name."""
        if not folder or any(self.job.entries(f"{folder}/", by_folder=True)):
            return unrooted(f"{folder}/")
        if folder.startswith("/"):
            return None
        for root in filter(self._may_be_tenants_root, folders_of(folder)):
            prefix = f"{folder}/".removeprefix(f"{root}/")
            if self._leads_to_own(root, prefix):
                return prefix
        return None

    def _leads_to_own(self, root: str, prefix: str) -> bool:
        """Whether the tenant has a name with that prefix, and `root` before it means the same."""
        entries = itertools.islice(self.job.entries(prefix), 1)
        return any(self._are_one_region(f"{root}/{e.name}", f"/{e.name}") for e in entries)

    def _are_one_region(self, name: str, other: str) -> bool:
        with contextlib.suppress(FileNotFoundError, PermissionError):
            while True:  # It may be replaced in between.
                ids = [lib.ff_region_id(self._handle(each)) for each in (other, name, other)]
                if len(set(ids)) < len(ids):
                    return ids[1] in ids[::2]
        return False

    def ls(
        self, path: str, detail: bool = True, **options: object
    ) -> Union[list[Details], list[str]]:
        folder = self._strip_protocol(path)
        if str(path).startswith(_URL):
            self._listed_by_url = folder
        prefix = self._listed_as(folder)
        if prefix is None:
            found = [self.info(path)]
        else:
            start = f"{folder}/" if folder else ""
            entries = [e for e in self.job.entries(prefix, by_folder=True) if e.name != prefix]
            found = [self._details(start + e.name[len(prefix):], e.size_bytes) for e in entries]
        return found if detail else [details["name"] for details in found]

    def glob(self, path: str, *arguments: Any, **options: Any) -> Any:
        """DuckDB calls it for each file that a query names, as it makes the query."""
        found = super().glob(path, *arguments, **options)
        if str(path).startswith(_URL):
            self._footers.note_listing(map(unrooted, found), caller_of("glob"))
        return found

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
        name = self._strip_protocol(path)
        try:
            self._handle(name)
        except FileNotFoundError:
            meant = str(path).startswith(_URL) and undoubled(name, self._listed_by_url)
            if meant and self.isfile(meant):
                advice = "DuckDB's OVERWRITE would keep this file: remove its folder with rm first"
                raise OSError(errno.ENOTEMPTY, advice, meant) from None
            return self._unfinished_copy(name) is not None
        except PermissionError:
            # Without a grant, another tenant's name is free for a folder of one's own.
            self._is_folder(name)  # This raises if the credential is bad.
            return False
        return True

    def _status_of(self, name: str) -> int:
        handle = Handle(lib.ff_close, job := self.job._handle)
        return int(lib.ff_open(job, text(name), handle.out()))

    def _may_be_tenants_root(self, folder: str) -> bool:
        """No region can be called "*", though one in a folder can."""
        return self._status_of(f"{folder}/*") == Status.INVALID

    def _is_tenants_root(self, folder: str) -> bool:
        """Whether names below it lead to a tenant's regions."""
        is_allowed = self._status_of(f"{folder}/x") in (0, Status.NOT_FOUND)
        return is_allowed and self._may_be_tenants_root(folder)

    def makedirs(self, path: str, exist_ok: bool = False) -> None:
        """Writers call it for "TENANT/NAME" too, where a new folder would hide all such names."""
        name = self._strip_protocol(path)
        is_there = self.isdir(name) or self._is_tenants_root(name)
        if exist_ok and is_there:
            return
        if is_there or self.isfile(name):
            raise _refusal(errno.EEXIST, name)
        self._new_version(f"{name}/").publish(io.BytesIO())

    def mkdir(self, path: str, create_parents: bool = True, **options: object) -> None:
        if not create_parents and not self.isdir(self._parent(path)):
            raise _refusal(errno.ENOENT, self._parent(path))
        self.makedirs(path)

    def rmdir(self, path: str) -> None:
        if self.ls(path):
            raise _refusal(errno.ENOTDIR if self.isfile(path) else errno.ENOTEMPTY, path)
        self._unlink(f"{self._strip_protocol(path)}/")

    def _unlink(self, name: str) -> None:
        if name in self._unpublished_copies and is_duckdb_calling():  # It means its own file.
            self._unpublished_copies.discard(name)
            if unfinished := self._duckdbs_files.get(name):
                unfinished.discard()
            return
        with as_os_errors(name):
            self.job.unlink(name)
        self._forget(name)

    def rm_file(self, path: str) -> None:
        self._unlink(self._strip_protocol(path))

    def _is_literal(self, path: Any) -> bool:
        """A pattern that is also the name of a file or a folder means that alone."""
        name = self._strip_protocol(path)
        return isinstance(name, str) and has_magic(name) and self.exists(name)

    def expand_path(
        self, path: Any, recursive: bool = False, maxdepth: Optional[int] = None, **options: Any
    ) -> list[str]:
        names = self._strip_protocol([path] if isinstance(path, (str, os.PathLike)) else [*path])
        found = set(filter(self._is_literal, names))
        others = [name for name in names if name not in found]
        for name in found.copy() if recursive else ():
            found.update(self.find(name, maxdepth, withdirs=True))
        if others or not found:
            with contextlib.suppress(FileNotFoundError) if found else contextlib.nullcontext():
                found.update(super().expand_path(others, recursive, maxdepth, **options))
        for name in others:
            if name not in found and not has_magic(name):
                with contextlib.suppress(FileNotFoundError):
                    self._handle(name)  # One that is denied must not be left out as missing.
        return sorted(found)

    def rm(self, path: Any, recursive: bool = False, maxdepth: Optional[int] = None) -> None:
        found = self._strip_protocol(self.expand_path(path, recursive, maxdepth))
        names = {unrooted(name): name for name in found}.values()
        files = list(filter(self.isfile, names))
        folders = sorted(set(names) - set(files), reverse=True)
        for name in folders:
            if not recursive:
                raise _refusal(errno.EISDIR if self._is_folder(name) else errno.ENOENT, name)
        for name in files:
            self._unlink(name)
        for name in folders:
            self._remove_if_empty(name)

    def _remove_if_empty(self, folder: str) -> None:
        if folder and self._is_folder(folder) and not self.ls(folder):
            self.rmdir(folder)

    def copy(
        self,
        path1: Any,
        path2: Any,
        recursive: bool = False,
        maxdepth: Optional[int] = None,
        *arguments: Any,
        **options: Any,
    ) -> None:
        pairs = self._spell_out(path1, path2, recursive, maxdepth, self.isdir)
        super().copy(*pairs, recursive, maxdepth, *arguments, **options)

    def get(
        self, rpath: Any, lpath: Any, recursive: bool = False, *arguments: Any, **options: Any
    ) -> None:
        pairs = self._spell_out(rpath, lpath, recursive, options.get("maxdepth"), os.path.isdir)
        super().get(*pairs, recursive, *arguments, **options)

    def _spell_out(
        self,
        source: Any,
        target: Any,
        recursive: bool,
        maxdepth: Optional[int],
        is_folder: Callable[[str], bool],
    ) -> tuple[Any, Any]:
        """The base class would place the copies of a literal name as those of a pattern."""
        if not isinstance(source, str) or isinstance(target, list):
            return source, target
        old, new = self._strip_protocol(source), stringify_path(target)
        if not self._is_literal(source):
            # It would also take a name without a slash for its own parent.
            return f"/{source.removeprefix(_URL)}" if old and "/" not in old else source, target
        if not source.endswith("/") and (new.endswith("/") or is_folder(new)):
            new = f"{new.rstrip('/')}/{old.rpartition('/')[2]}"
        names = self.expand_path(old, recursive, maxdepth)
        if not recursive or maxdepth is not None:
            names = list(filter(self.isfile, names))
        return names, [new + name[len(old):] for name in names]

    def cp_file(self, path1: str, path2: str, **options: object) -> None:
        if self.isdir(path1):
            return self.makedirs(path2, exist_ok=True)
        if self._are_one_region(*self._strip_protocol([path1, path2])):
            raise shutil.SameFileError(f"'{path1}' and '{path2}' are the same file")
        with self.open(path1, by_url=False) as source:
            region, name = source.region, self._strip_protocol(path2)
            is_deferred = self._intrans or self._outer_transaction
            if has_states(self.job, region):
                return self._copy_trained(region, name, bool(is_deferred))
            if not is_deferred:
                return self._new_version(name).publish(source)
            with self.open(path2, "wb") as target:
                shutil.copyfileobj(source, target, STEP_BYTES)

    def _copy_trained(self, table: Region, name: str, is_deferred: bool) -> None:
        if is_deferred:
            reason = "a transaction can't copy a table with its optimizers' states"
            raise OSError(errno.ENOTSUP, reason, table.name)
        with as_os_errors(name, is_new=True):
            copy_with_states(table, name)
        self._forget(name)

    def mv(
        self,
        path1: Any,
        path2: Any,
        recursive: bool = False,
        maxdepth: Optional[int] = None,
        **options: object,
    ) -> None:
        """Renames each file in one step, or a whole folder if its new name is free.

        The base class deletes even what it has not copied.
        """
        moves = without_states(self._moves(path1, path2, recursive, maxdepth))
        files = {old: new for old, new in moves.items() if not self.isdir(old)}
        if len({*map(unrooted, files.values())} - {*map(unrooted, files)}) < len(files):
            raise OSError(errno.EINVAL, "one of the files that are moved would replace another")
        whole = whole_folders(moves) if recursive and maxdepth is None else {}
        for folder, names in whole.items():
            if folder not in files and self._has_moved_whole(folder, moves[folder]):
                for old in names:
                    files.pop(old, None)
                    for name in old, moves.pop(old):
                        self._forget(name)
        for old, new in files.items():
            if self.isdir(new):
                raise _refusal(errno.EISDIR, new)
            with as_os_errors(old, is_new=True):
                self.job.rename(old, new, replace=True)
            for name in old, new:
                self._forget(name)
        for folder in sorted(set(moves) - set(files), reverse=True):
            self.makedirs(moves[folder], exist_ok=True)
            self._remove_if_empty(folder)

    def _has_moved_whole(self, folder: str, new: str) -> bool:
        """Renames it in one step, unless it merges with another."""
        old = self._listed_as(folder)
        if not old or self.isdir(new):
            return False
        roots = [] if new.startswith("/") else folders_of(f"{new}/")
        for root in filter(self._may_be_tenants_root, roots):
            if self._leads_to_own(root, old):
                new = new.removeprefix(root)
                break
        if new:
            with as_os_errors(folder, is_new=True):
                self.job.rename_folder(old, new)
        return bool(new)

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
                new = f"{new}/{old.rpartition('/')[2]}"
            return {} if unrooted(old) == unrooted(new) else {old: new}
        for source in self.expand_path(path1):
            is_within = unrooted(f"{new}/").startswith(unrooted(f"{source}/"))
            if is_within or unrooted(self._parent(source)) == unrooted(new):
                raise OSError(errno.EINVAL, f"'{source}' would be moved onto or into itself", new)
            if not recursive and self.isdir(source):
                raise _refusal(errno.EISDIR, source)
        if isinstance(old, list):  # `copy` would put the files of all their subfolders into one.
            pairs: dict[str, tuple[str, str]] = {}
            for source in sorted(self.expand_path(path1), key=unrooted):  # Folders come first.
                for pair in self._moves(source, f"{new}/", recursive, maxdepth).items():
                    pairs.setdefault(unrooted(pair[0]), pair)
            return dict(pairs.values())
        dry_run: Any = copy.copy(self)
        dry_run.cp_file = lambda *pair, **_: moves.update([self._strip_protocol([*pair])])
        dry_run.copy(stringify_path(path1), path2, recursive=recursive, maxdepth=maxdepth)
        return moves
