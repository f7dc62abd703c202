"""A region as a file."""

import ctypes
import errno
import io
import operator
import os
import struct
from typing import Any, Optional

from fairfetch._core.abi import check, lib, new_bytes
from fairfetch._core.layout import KEYED_MAGIC
from fairfetch._interop import exit_wait as _exit_wait
from fairfetch.region import Region

_PEEK_BYTES = 1024
_MOST_BYTES_OF_LINES = 256 << 10


def byte_view(buffer: Any) -> memoryview:
    """Python refuses to cast a view that has an empty axis."""
    view = memoryview(buffer)
    return view.cast("B") if view.nbytes > 0 else memoryview(bytearray())


class File(io.RawIOBase):
    """A seekable, read-only binary file. Closing it closes the region.

    A read is short only at the end. Each read sees the latest writes. Threads that share a file use
    `read_at`.
    """

    mode = "rb"
    _lines_start, _lines = 0, b""  # What `readline` last read of a sealed region.

    def __init__(self, region: Region) -> None:
        self.region = region
        self.name = region.name
        self._position = 0
        _exit_wait.arrange()

    @property
    def size(self) -> int:
        if not self.region._is_frozen and not self.closed:
            return self.region._find_end()
        return self.region.size_bytes

    def __reduce__(self) -> tuple[Any, ...]:
        return File, (self.region,), self.tell()

    def __setstate__(self, position: int) -> None:
        self._position = position

    def readable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return True

    def tell(self) -> int:
        self._check_open()
        return self._position

    def seek(self, offset: int, whence: int = os.SEEK_SET) -> int:
        origins = {os.SEEK_SET: 0, os.SEEK_CUR: self.tell()}
        if whence == os.SEEK_END:
            origins[whence] = self.size
        if whence not in origins:
            raise ValueError(f"whence must be 0, 1 or 2, not {whence!r}")
        position = origins[whence] + operator.index(offset)
        self._check_position(position)
        self._position = position
        return position

    def read_at(self, position: int, size: Optional[int] = -1) -> bytes:
        """Like os.pread. A negative size reads to the end."""
        head = self._head_at(position, size)
        length = self._length_at(position, size)
        content = new_bytes(length)
        self._fill(position, length, content, head)
        return content

    def read(self, size: Optional[int] = -1) -> bytes:
        content = self.read_at(self._position, size)
        self._position += len(content)
        return content

    def readall(self) -> bytes:
        return self.read()

    def readinto(self, buffer: Any) -> int:
        target = byte_view(buffer)
        head = self._head_at(self._position, len(target))
        length = self._length_at(self._position, len(target))
        self._fill(self._position, length, (ctypes.c_char * 0).from_buffer(target), head)
        self._position += length
        return length

    def readline(self, size: Optional[int] = -1) -> bytes:
        start = self._position - self._lines_start
        end = self._lines.find(b"\n", start) + 1 if start >= 0 and size == -1 else 0
        if end > 0:
            self._position += end - start
            return self._lines[start:end]
        if not self.region._is_frozen or size != -1:
            return super().readline(size)
        return self._read_lines(is_in_order=0 <= start <= len(self._lines))

    def _read_lines(self, is_in_order: bool) -> bytes:
        """Gives the first. While they are read in order, it takes twice as much each time."""
        length = min(2 * len(self._lines), _MOST_BYTES_OF_LINES) if is_in_order else 0
        length = max(length, _PEEK_BYTES)
        while b"\n" not in (lines := self.read_at(self._position, length)) and len(lines) == length:
            length *= 2
        line = lines[:lines.find(b"\n") + 1] or lines
        self._lines_start, self._lines = self._position, lines
        self._position += len(line)
        return line

    def peek(self, size: int = 0) -> bytes:
        """Lets `readline` read more than a byte at a time."""
        return self.read_at(self._position, max(size, _PEEK_BYTES))

    def write(self, data: Any) -> int:
        raise io.UnsupportedOperation(f"region '{self.name}' is open for reading only")

    def close(self) -> None:
        self._lines = b""
        self.region.close()
        super().close()

    # Does nothing, and so leaves the region to its other users. In Python it could swallow Ctrl-C.
    __del__ = object.__init__

    def _check_open(self) -> None:
        if self.closed:
            raise ValueError(f"the file of region '{self.name}' is closed")

    def _check_position(self, position: int) -> None:
        if position < 0:
            raise OSError(errno.EINVAL, f"position {position} is before the start", self.name)

    def _length_at(self, position: int, size: Optional[int]) -> int:
        self._check_open()
        self._check_position(position)
        start, wanted = operator.index(position), -1 if size is None else operator.index(size)
        if wanted < 0:
            return max(self.size - start, 0)
        end = self.region.size_bytes
        if start + wanted > end and not self.region._is_frozen:
            end = self.region._find_end(start + wanted)
        return min(wanted, max(end - start, 0))

    def _head_at(self, position: int, size: Optional[int]) -> bytes:
        """A table's header counts its rows, so it is read before them, and before the size."""
        if self.region._is_frozen or position >= self.region.first_block_bytes:
            return b""
        length = min(self._length_at(position, size), self.region.first_block_bytes - int(position))
        head = new_bytes(length)
        self._fill(position, length, head)
        if position < len(KEYED_MAGIC) and length > 0:
            self._refuse_keyed(head if position == 0 else b"")
        return head

    def _refuse_keyed(self, start: bytes) -> None:
        """A copy's index and rows would be of different moments. None is a table without these."""
        if len(start) < len(KEYED_MAGIC) <= self.region.size_bytes:
            self._fill(0, len(KEYED_MAGIC), start := new_bytes(len(KEYED_MAGIC)))
        if start.startswith(KEYED_MAGIC):
            advice = "read a snapshot of it, or use `fairfetch get`"
            raise OSError(errno.EBUSY, f"a writable keyed table may change: {advice}", self.name)

    def _fill(self, position: int, length: int, target: Any, head: bytes = b"") -> None:
        if head:
            target = ctypes.c_void_p(ctypes.memmove(target, head, len(head)) + len(head))
            position, length = int(position) + len(head), length - len(head)
        if length > 0:
            handle, start = self.region._handle, struct.pack("Q", position)
            check(_exit_wait.read(lambda: lib.ff_gather(handle, start, 1, length, target)))
