"""Local memory for a state's rows. It is read-only, so that no pointer can change it unnoticed."""

import contextlib
import ctypes
import math
import mmap
import os
import tempfile
import weakref
from typing import Any, Iterator

import numpy as np
from numpy.typing import NDArray

from fairfetch._tables import state as _state

_MAP_FIXED = 0x10
_c_library = ctypes.CDLL(None, use_errno=True)
_c_library.mprotect.argtypes = [ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int]
_c_library.mmap.argtypes = [ctypes.c_void_p, ctypes.c_size_t, *[ctypes.c_int] * 3, ctypes.c_long]
_c_library.mmap.restype = ctypes.c_void_p


def _protect(rows: NDArray[Any], is_writable: bool) -> None:
    """All the pages that they touch."""
    access = mmap.PROT_READ | (mmap.PROT_WRITE if is_writable else 0)
    before = rows.ctypes.data % mmap.PAGESIZE
    if rows.size and _c_library.mprotect(rows.ctypes.data - before, rows.nbytes + before, access):
        raise OSError(ctypes.get_errno(), "can't change the protection of a state's memory")


def protected_copy(array: NDArray[Any]) -> NDArray[Any]:
    copy = _state.gathered([rows := np.atleast_1d(array)], array.dtype, rows.shape)
    _protect(copy, False)
    return copy.reshape(array.shape)


class ProtectedRows:
    """They take room only once they are written. Many lie in a temporary file, since they may not
    fit in local memory. A forked process writes to rows of its own, at the same address.
    """

    def __init__(self, dtype: "np.dtype[Any]", shape: tuple[int, int]) -> None:
        size = math.prod(shape) * dtype.itemsize
        self._needs_file = not _state.fits_in_memory(size)
        memory = mmap.mmap(-1, size or 1, mmap.MAP_PRIVATE | _state.MAP_NORESERVE)
        self.rows: NDArray[Any] = np.ndarray(shape, dtype, memory)
        _protect(self.rows, False)
        self._file = self._file_owner = -1  # A descriptor, and the process that made the file.
        self._open_writes = 0
        self._opened: list[slice] = []  # They may overlap, so all stay open until the last closes.

    def _own_file(self) -> int:
        if self._file_owner != os.getpid():
            with tempfile.TemporaryFile(prefix="fairfetch-state-") as file:
                file.truncate(self.rows.nbytes)
                address, flags = self.rows.ctypes.data, mmap.MAP_SHARED | _MAP_FIXED
                how = self.rows.nbytes, mmap.PROT_READ, flags, file.fileno(), 0
                if _c_library.mmap(address, *how) != address:
                    raise OSError(ctypes.get_errno(), "can't map a state's temporary file")
                self._file, self._file_owner = os.dup(file.fileno()), os.getpid()
            weakref.finalize(self, os.close, self._file).atexit = False
        return self._file

    def fill(self, span: slice, rows: NDArray[Any]) -> None:
        """A file is written by a call, which is faster than faults, and raises if it lacks room."""
        if not self._needs_file:
            with self.writable(span):
                self.rows[span] = rows
            return
        with open(self._own_file(), "r+b", closefd=False) as file:
            file.seek(span.start * self.rows[0].nbytes)
            file.write(np.ascontiguousarray(rows, self.rows.dtype).view(np.uint8).data)

    @contextlib.contextmanager
    def writable(self, span: slice) -> Iterator[None]:
        """For rows that this process has filled."""
        self._open_writes += 1
        self._opened.append(span)
        try:
            _protect(self.rows[span], True)
            yield
        finally:
            self._open_writes -= 1
            while self._opened and not self._open_writes:
                _protect(self.rows[self._opened.pop()], False)
