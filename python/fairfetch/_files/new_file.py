"""A file that is being written, and becomes a sealed region when it is closed."""

import contextlib
import errno
import functools
import io
import os
import sys
import tempfile
import threading
import warnings
import weakref
from typing import IO, Any, Callable, Optional, cast

from fsspec import AbstractFileSystem
from fsspec.compression import compr
from fsspec.transaction import Transaction

from fairfetch._core.abi import Error, Status
from fairfetch._core.calls import frames, native_callers
from fairfetch._core.weak import WeakSet
from fairfetch._files.duckdb import end_finder, is_duckdb_dropping_a_stream
from fairfetch._files.failed_blocks import (
    FailedExit, exit_that_closes, exit_that_waits, is_abandoned, own_exit, require_known_python,
    unknown_failure,
)
from fairfetch._files.file_names import refuse_clashes, unrooted
from fairfetch._files.new_version import NewVersion
from fairfetch._files.waits import other_threads, present_work, tasks_behind
from fairfetch.file import byte_view

_ARROWS_FINALIZER = b"_ZN5arrow2io8internal19CloseFromDestructor"


def _finalized() -> set[int]:
    """The ids of the objects whose finalizers this thread is within.

    A filesystem's doesn't count, since fsspec has no other way to finish an archive such as zip://.
    """
    finalizers = (frame for frame in frames() if frame.f_code.co_name == "__del__")
    owners = (next(iter(frame.f_locals.values()), None) for frame in finalizers)
    return {id(each) for each in owners if not isinstance(each, AbstractFileSystem)}


class _Closing:
    """Decides whether a file is finished or given up, since much else calls `close` than programs.

    Only the clean end of its `with` block, or a `close` that the program asks for, finishes it.
    """

    _is_in_block = _is_wrapper_dropped = _is_closed = False
    _handled_before_block: Optional[BaseException] = None
    _every: "WeakSet[_Closing]" = WeakSet()
    _was_held = False  # By an exit that another file's `close` cut short, as it raised.

    def __init__(self) -> None:
        require_known_python()
        self._finalized_at_opening = _finalized()  # A finalizer may write a file of its own.
        self._opener = weakref.ref(work := present_work())
        threads = [] if isinstance(work, threading.Thread) else other_threads()
        self._writers: "WeakSet[Any]" = WeakSet()
        for task in tasks_behind(work, threads):
            self._writers.add(task)
        # An exit may write a file of its own, and have a pool do so.
        waiting = exit_that_waits(work, threads)
        self._handled_before_opening = None, sys.exc_info()[1], waiting and waiting.exception
        self._every.add(self)

    @property
    def closed(self) -> bool:
        return self._is_closed

    def finish(self) -> None:
        raise NotImplementedError

    def discard(self) -> None:
        raise NotImplementedError

    def _dealloc_warn(self, wrapper: object) -> None:
        """The wrappers of `io` call this, and then `close`, when they are collected."""
        self._is_wrapper_dropped = True

    def _failed_exit(self) -> Optional[FailedExit]:
        """The one that is closing the file, as those of wrappers and writers do unasked."""
        handled = sys.exc_info()[1]
        if handled not in self._handled_before_opening and (found := own_exit(handled)):
            return found
        found = exit_that_closes(self, self._opener(), self._writers)
        return found if found and found.exception not in self._handled_before_opening else None

    def _cut_short(self, found: FailedExit) -> BaseException:
        """The exit's other files are left to finalizers, or to closes that it has handed over."""
        if found.owner != threading.get_ident():
            found.abandon_futures()
            held = found.holdings() if found.is_running else {}
            for each in self._every:
                each._was_held |= id(each) in held
        return found.exception

    def _is_writer_dropped(self) -> bool:
        """A finalizer closes its file whether or not the program has finished that."""
        if self._is_wrapper_dropped or not _finalized() <= self._finalized_at_opening:
            return True
        return any(symbol.startswith(_ARROWS_FINALIZER) for _, symbol in native_callers())

    def close(self) -> None:
        is_unasked = self._is_writer_dropped()
        self._is_wrapper_dropped = False
        was_closed, self._is_closed = self._is_closed, True
        may_be_failing = sys.exc_info()[1] not in (None, self._handled_before_block)
        if is_unasked or self._is_in_block and may_be_failing:
            return
        found = self._failed_exit()
        if found is None and not is_abandoned(self._opener(), self._writers, self._was_held):
            return self.finish()
        self.discard()
        if not was_closed:  # The file is not stored, so its block's exception must not be lost.
            raise self._cut_short(found) if found else unknown_failure()

    def __enter__(self) -> Any:
        self._is_in_block, self._handled_before_block = True, sys.exc_info()[1]
        return self

    def __exit__(self, kind: object, *exception: object) -> None:
        self._is_in_block, self._handled_before_block = False, None
        self.finish() if kind is None else self.discard()


class NewFile(_Closing, io.RawIOBase):
    """Its bytes gather in $TMPDIR. If a write fails, or its `with` block does, it never appears."""

    _process, _is_finished = 0, False

    def __init__(
        self, version: NewVersion, autocommit: bool, is_duckdbs: bool, reads: bool
    ) -> None:
        """Without `autocommit`, as in fsspec's transactions, it waits for `commit`."""
        super().__init__()
        self.mode = "w+b" if reads else "wb"
        # It has no `name`, since pandas would write to the local file of that name in its place.
        self.path, self._version, self._autocommit = version.name, version, autocommit
        self._may_stay_open = is_duckdbs
        self._is_last_write: Optional[Callable[[bytes], bool]] = None
        self._spool = tempfile.TemporaryFile(buffering=0)
        self._process = os.getpid()

    def writable(self) -> bool:
        return True

    def readable(self) -> bool:
        return "+" in self.mode

    def readinto(self, buffer: Any) -> int:
        if not self.readable() or self.closed:
            raise io.UnsupportedOperation(f"the file '{self.path}' is not open for reading")
        return cast(io.FileIO, self._spool).readinto(buffer) or 0

    def seekable(self) -> bool:
        return True

    def seek(self, offset: int, whence: int = os.SEEK_SET) -> int:
        return self._spool.seek(offset, whence)

    def truncate(self, size: Optional[int] = None) -> int:
        return self._spool.truncate(size)

    def write(self, data: Any) -> int:
        if self.closed or os.getpid() != self._process:
            raise ValueError(f"the file '{self.path}' is closed, or is another process's")
        whole = rest = byte_view(data)
        try:
            if self._may_stay_open and not self._is_in_block:
                self._is_last_write = end_finder(self.path, bytes(whole))
            self._may_stay_open = self._is_finished = False
            while rest:
                rest = rest[self._spool.write(rest):]
            if self._is_last_write and self._is_last_write(bytes(whole)):
                self._end_stream()
        except BaseException:
            self.discard()
            raise
        return len(whole)

    def _end_stream(self) -> None:
        if is_duckdb_dropping_a_stream():
            return self.discard()
        self._is_finished = True
        if self._autocommit:  # Here, since a finalizer can't raise.
            self._version.publish(self._spool)

    def load(self) -> None:
        """Does all of `commit` that can be refused for lack of room."""
        self._version.load(self._spool)

    def commit(self) -> None:
        """Does nothing if it has been committed or discarded."""
        try:
            if not self._spool.closed:
                self._version.publish(self._spool)
        finally:
            self.discard()

    def discard(self) -> None:
        is_given_up = not self._spool.closed and not self._is_finished
        self._is_closed = True
        self._spool.close()
        self._version.close()
        ending = sys.exc_info()[1]
        is_silent = isinstance(ending, (GeneratorExit, SystemExit))  # Python reports neither.
        if is_given_up and is_silent and os.getpid() == self._process:
            message = f"'{self.path}' was still open at {ending!r}, so it is not stored"
            warnings.warn(message, RuntimeWarning)

    def finish(self) -> None:
        self._is_closed = self._is_finished = True
        if self._autocommit and os.getpid() == self._process:
            self.commit()

    def __del__(self) -> None:
        if os.getpid() != self._process or self._spool.closed:
            return
        self.discard()
        if not self._is_finished:
            warnings.warn(f"'{self.path}' was never closed, so it is not stored", RuntimeWarning)


class NewFiles(Transaction):  # type: ignore[misc]
    """A transaction that publishes none of its files unless the cluster has taken them all."""

    _of_thread = threading.local()

    def __init__(self, filesystem: Any) -> None:
        super().__init__(filesystem)
        self.process = os.getpid()
        self._of_thread.made = [weakref.ref(each) for each in (self, *self._made_here())]

    @classmethod
    def _made_here(cls) -> list["NewFiles"]:
        """By this thread, from the latest."""
        return [each for made in getattr(cls._of_thread, "made", ()) if (each := made())]

    @classmethod
    def innermost(cls, job: object) -> Optional["NewFiles"]:
        """Of those that this thread has open on that job."""
        found = (each for each in cls._made_here() if each.is_open and each.fs.job is job)
        return next(found, None)

    @property
    def is_open(self) -> bool:
        return self.fs is not None and self.fs._intrans and self.fs._transaction is self

    def complete(self, commit: bool = True) -> None:
        # A caching filesystem adds files of its own.
        files = [f for f in self.files if commit and isinstance(f, NewFile) and not f._spool.closed]
        try:
            for name in [file.path for file in files if not file._is_finished]:
                raise OSError(errno.EBUSY, "it must be closed before its transaction ends", name)
            refuse_clashes({unrooted(file.path) for file in files})
            for file in files:
                file.load()
        except BaseException as error:
            # Those past the regions that a process may have open are loaded as others close.
            if not isinstance(error, Error) or error.status != Status.LIMIT:
                super().complete(commit=False)
                raise
        super().complete(commit)


class NewCompressed(_Closing, io.BufferedIOBase):
    """A NewFile behind a compressor, which by itself would neither close nor discard it."""

    mode = "wb"

    def __init__(self, file: NewFile, compress: Callable[..., IO[bytes]]) -> None:
        super().__init__()
        self.path, self._file = file.path, file
        try:
            self._compressor = compress(file)
        except BaseException:
            file.discard()
            raise

    def writable(self) -> bool:
        return True

    def write(self, data: Any) -> int:
        return self._compressor.write(data)

    def seekable(self) -> bool:
        return self._compressor.seekable()

    def seek(self, offset: int, whence: int = os.SEEK_SET) -> int:
        return self._compressor.seek(offset, whence)

    def tell(self) -> int:
        return self._compressor.tell()

    def discard(self) -> None:
        self._is_closed = True
        try:
            with contextlib.suppress(OSError, ValueError):  # A write may be what has failed.
                self._compressor.close()
        finally:
            self._file.discard()

    def finish(self) -> None:
        self._is_closed = True
        if not self._file.closed:
            with self._file:
                self._compressor.close()

    def __del__(self) -> None:
        """Leaves it to the file's own finalizer."""


def _compress(codec: Callable[..., Any], file: Any, *arguments: Any, **options: Any) -> Any:
    def compress(target: Any) -> Any:
        return codec(target, *arguments, **options)

    return NewCompressed(file, compress) if isinstance(file, NewFile) else compress(file)


def adapt_codecs() -> None:
    """`fsspec.open` puts a codec over a file by itself. Other files get from each what they did."""
    for name, codec in list(compr.items()):
        if name is not None and getattr(codec, "func", None) is not _compress:
            compr[name] = functools.partial(_compress, codec)


class NewText(io.TextIOWrapper):
    """Either of those in text mode."""

    def __enter__(self) -> Any:
        self.buffer.__enter__()
        return super().__enter__()

    def __exit__(self, kind: object, *exception: object) -> None:
        with cast(NewFile, self.buffer) as file:
            self.close() if kind is None else file.discard()
