"""A file that is being written, and becomes a sealed region when it is closed."""

import contextlib
import io
import os
import tempfile
from typing import IO, Any, Callable, Optional, cast

import numpy as np
from fsspec.compression import compr
from fsspec.core import OpenFile

from ._abi import BLOCK_SIZE
from ._calls import calls_of
from .job import Job
from .region import STEP_BYTES


def publish(job: Job, name: str, source: IO[bytes], replace: bool) -> None:
    """Makes a sealed region of a whole file."""
    with job.create(name, source.seek(0, os.SEEK_END), "sealed", replace=replace) as region:
        source.seek(0)
        for first in range(0, region.blocks, STEP_BYTES // BLOCK_SIZE):
            part = source.read(STEP_BYTES)
            part += bytes(-len(part) % BLOCK_SIZE)
            region.write(first + np.arange(len(part) // BLOCK_SIZE), part)
        region.seal()


class NewFile(io.RawIOBase):
    """Its bytes gather in $TMPDIR. If a write fails, or its `with` block does, it never appears."""

    mode = "wb"

    def __init__(self, name: str, store: Callable[[IO[bytes]], None], autocommit: bool) -> None:
        """Without `autocommit`, as in fsspec's transactions, it waits for `commit`."""
        self.name, self._store, self._autocommit = name, store, False
        self._spool = tempfile.TemporaryFile(buffering=0)
        self._process, self._autocommit = os.getpid(), autocommit

    def writable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return True

    def seek(self, offset: int, whence: int = os.SEEK_SET) -> int:
        return self._spool.seek(offset, whence)

    def truncate(self, size: Optional[int] = None) -> int:
        return self._spool.truncate(size)

    def write(self, data: Any) -> int:
        if self.closed or os.getpid() != self._process:
            raise ValueError(f"the file '{self.name}' is closed, or is another process's")
        whole = rest = memoryview(data).cast("B")
        try:
            while rest:
                rest = rest[self._spool.write(rest):]
        except BaseException:
            self.discard()
            raise
        return len(whole)

    def commit(self) -> None:
        with self._spool:
            self._store(self._spool)

    def discard(self) -> None:
        super().close()
        self._spool.close()

    def _ends_failed_block(self) -> bool:
        """What `fsspec.open` gives closes its file after an exception too, and doesn't say so."""
        return any(
            call["args"][0] is not None and self in call["self"].fobjects
            for call in calls_of(OpenFile.__exit__)
            if call["args"]
        )

    def close(self) -> None:
        if not self.closed and self._ends_failed_block():
            self.discard()
        was_open = not self.closed
        super().close()
        if was_open and self._autocommit and os.getpid() == self._process:
            self.commit()

    def __exit__(self, kind: object, *exception: object) -> None:
        self.close() if kind is None else self.discard()


class NewCompressed(io.BufferedIOBase):
    """A NewFile behind a compressor, which by itself would neither close nor discard it."""

    mode = "wb"

    def __init__(self, file: NewFile, codec: str) -> None:
        self.name, self._file = file.name, file
        try:
            self._compressor: IO[bytes] = compr[codec](file, mode="w")
        except BaseException:
            super().close()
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
        super().close()
        try:
            with contextlib.suppress(OSError, ValueError):  # A write may be what has failed.
                self._compressor.close()
        finally:
            self._file.discard()

    def close(self) -> None:
        if not self.closed:
            super().close()
            with self._file:
                self._compressor.close()

    def __exit__(self, kind: object, *exception: object) -> None:
        self.close() if kind is None else self.discard()


class NewText(io.TextIOWrapper):
    """Either of those in text mode."""

    def __exit__(self, kind: object, *exception: object) -> None:
        self.close() if kind is None else cast(NewFile, self.buffer).discard()
