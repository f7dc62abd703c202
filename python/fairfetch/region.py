"""Regions: named arrays of 4 KB blocks."""

import ctypes
import gc
import math
import operator
from typing import Any, Iterable, Iterator, Literal, Optional, Union, get_args

import numpy as np
from numpy.typing import ArrayLike, NDArray

from fairfetch._core.abi import (
    BLOCK_SIZE, Handle, RegionInfo, RegionOptions, check, lib, text, unsigned,
)
from fairfetch._core.membership import Membership
from fairfetch._core.values import bytes_of, pieces
from fairfetch._core.weak import WeakSet

Kind = Literal["shared", "sealed", "private"]
Data = Union[NDArray[Any], bytes, bytearray, memoryview]

STEP_BYTES = 16 << 20  # Of a long copy. Between steps, Ctrl-C can interrupt.
_ANY_SIZE = (1 << 64) - 1
_NO_BYTES = ctypes.c_char * 0


def set_stream(stream: int) -> None:
    """Labels this thread's next accesses as one cursor, which helps the predictors."""
    lib.ff_set_stream(unsigned("stream", stream, 32))


def as_integers(values: ArrayLike) -> NDArray[np.int64]:
    array = np.asarray(values)
    if array.dtype.kind not in "iu" and array.size > 0:
        raise TypeError(f"indexes must be integers, not {array.dtype}")
    if array.dtype.kind == "u" and array.itemsize == 8 and array.max(initial=0) >= 1 << 63:
        raise IndexError(f"index {array.max()} is out of range")
    return array.astype(np.int64, copy=False)


def _as_positions(values: ArrayLike) -> NDArray[np.int64]:
    array = as_integers(values)
    if array.min(initial=0) < 0:
        raise IndexError(f"index {array.min()} is negative")
    return array


def _content(data: Data) -> NDArray[np.uint8]:
    return bytes_of(data if isinstance(data, np.ndarray) else np.asarray(memoryview(data)))


def _address(content: NDArray[np.uint8]) -> int:
    """`ctypes.data` imports a module, which a finalizer can't do as Python ends."""
    return int(content.__array_interface__["data"][0])


def _reopen(job: Membership, number: int, name: str, is_sealed: bool = False) -> "Region":
    handle = Handle(lib.ff_close, job)
    check(lib.ff_reopen(job, number, text(name), handle.out()))
    region = Region(name, handle, is_sealed)
    job.regions.add(region)
    return region


def region_options(size_bytes: int, kind: Kind, replace: bool) -> RegionOptions:
    if kind not in get_args(Kind):
        raise ValueError(f"kind must be one of {', '.join(get_args(Kind))}")
    size = unsigned("size_bytes", size_bytes, 64)
    return RegionOptions(size, get_args(Kind).index(kind), bool(replace))


def create(
    job: Membership,
    name: str,
    size_bytes: int,
    kind: Kind,
    replace: bool = False,
    row_bytes: Optional[int] = None,
    min_servers: int = 0,
) -> "Region":
    """With `row_bytes`, even 0, it is ff_create_wide's, which alone takes `min_servers`."""
    options = ctypes.byref(region_options(size_bytes, kind, replace))
    handle = Handle(lib.ff_close, job)
    if row_bytes is None:
        check(lib.ff_create(job, text(name), options, handle.out()))
    else:
        servers = unsigned("min_servers", min_servers, 32)
        check(lib.ff_create_wide(job, text(name), options, row_bytes, servers, handle.out()))
    return Region(name, handle)


def blank_copy(job: Membership, name: str, size_bytes: int, row_bytes: int) -> "Region":
    """A private region, for a copy of the one that has this name."""
    own_name = name.rpartition("/")[2]
    return as_unsent_copy(create(job, own_name, size_bytes, "private", row_bytes=row_bytes))


def as_unsent_copy(twin: "Region") -> "Region":
    check(lib.ff_prolong(twin._handle, False))  # Forked workers may outlast this reference.
    twin._job.regions.add(twin)
    twin._is_unsent_copy = True
    return twin


class Region:
    """An open region, from Job.create or Job.open. Thread-safe."""

    _last_readers: Iterable[Any] = ()

    def __init__(self, name: str, handle: Handle, is_published: bool = False) -> None:
        self._open_handle: Optional[Handle] = handle
        self.name = name
        info = self._describe()
        self.block_bytes: int = lib.ff_block_bytes(handle)  # See fairfetch.h.
        self.first_block_bytes: int = lib.ff_first_block_bytes(handle)
        self.kind: Kind = get_args(Kind)[info.kind]
        # Known to be sealed. That this process can't write it is no proof: another may load it.
        self._is_frozen = is_published and self.kind == "sealed"
        self._is_unsent_copy = False

    def _describe(self) -> RegionInfo:
        info = RegionInfo()
        lib.ff_describe(self._handle, ctypes.byref(info))
        self.size_bytes: int = info.size_bytes
        self.blocks: int = info.blocks
        return info

    def __reduce__(self) -> tuple[Any, ...]:
        if self._is_unsent_copy:  # Whoever sends one may drop it, or end, before it arrives.
            check(lib.ff_prolong(self._handle, True))
            self._is_unsent_copy = False
        return _reopen, (self._job, self._id, self.name, self._is_frozen)

    @property
    def _handle(self) -> Handle:
        handle = self._open_handle
        if handle is None:
            raise ValueError(f"region '{self.name}' is closed")
        return handle

    @property
    def _job(self) -> Membership:
        job = self._handle.owner
        assert isinstance(job, Membership)
        return job

    @property
    def _id(self) -> int:
        return int(lib.ff_region_id(self._handle))

    def _private_copy(self) -> "Region":
        first = self.gather(0, min(self.size_bytes, self.first_block_bytes))
        size = self._find_end()  # A table's header may count rows that others have appended.
        # A region that ends with a full block gets the same padding, for rows as long as a block.
        beyond_first = size - self.first_block_bytes
        if beyond_first >= 0:
            whole, row_bytes = size - beyond_first % self.block_bytes, self.block_bytes
        else:
            whole, row_bytes = size, math.gcd(self.block_bytes, beyond_first)
        twin = blank_copy(self._job, self.name, whole, row_bytes)
        if size > twin.size_bytes:
            twin.grow(size)
        twin.scatter(0, first)
        step = STEP_BYTES // BLOCK_SIZE * self.block_bytes
        for start in range(len(first), size, step):
            twin.scatter(start, self.gather(start, min(step, size - start)))
        return twin

    def read(self, blocks: ArrayLike) -> NDArray[np.uint8]:
        """One block or an array of them, fetched together. Adds an axis of 4096 bytes."""
        numbers = _as_positions(blocks)
        out = np.empty((*numbers.shape, BLOCK_SIZE), np.uint8)
        target = _NO_BYTES.from_buffer(out.data)
        check(lib.ff_read_batch(self._handle, numbers.tobytes(), numbers.size, target))
        return out

    def write(self, blocks: ArrayLike, data: Data) -> None:
        """`data` holds 4096 bytes for each block. Returns once two servers hold them all."""
        numbers = _as_positions(blocks)
        content = _content(data)
        if content.size != numbers.size * BLOCK_SIZE:
            raise ValueError(f"data has {content.size} bytes, not {numbers.size * BLOCK_SIZE}")
        source = _address(content)
        check(lib.ff_write_batch(self._handle, numbers.tobytes(), numbers.size, source))

    def gather(self, offsets: ArrayLike, length: int) -> NDArray[np.uint8]:
        """`length` bytes from each of these byte offsets. Adds an axis of that length."""
        starts = _as_positions(offsets)
        out = np.empty((*starts.shape, length), np.uint8)
        self._gather_into(starts, out.shape[-1], out)
        return out

    def scatter(self, offsets: ArrayLike, data: Data) -> None:
        """Writes an equal part of `data` at each of these byte offsets, and nothing else."""
        starts = _as_positions(offsets)
        content = _content(data)
        length = content.size // max(starts.size, 1)
        if content.size != starts.size * length:
            raise ValueError(f"{content.size} bytes can't be cut into {starts.size} equal ranges")
        source = _address(content)
        check(lib.ff_scatter(self._handle, starts.tobytes(), starts.size, length, source))

    def _scatter_before(self, fence_ns: int, offset: int, data: Data) -> None:
        """Writes one range. No part of that takes effect after this time of CLOCK_BOOTTIME."""
        content = _content(data)
        source = _address(content)
        check(lib.ff_scatter_before(self._handle, fence_ns, offset, content.size, source))

    def _fill(self, offset: int, values: NDArray[Any]) -> Iterator[int]:
        """Writes them there in C order, a step at a time, and yields the bytes that are done."""
        done = 0
        for piece in pieces(values, STEP_BYTES) if values.nbytes else ():
            self.scatter(offset + done, piece)
            done += piece.nbytes
            yield done

    def compare_swap(self, offset: int, expected: bytes, desired: bytes) -> None:
        """Replaces those bytes if they are as expected. See ff_compare_swap in rows.h."""
        if len(expected) != len(desired):
            raise ValueError(f"{len(desired)} bytes can't take the place of {len(expected)}")
        start = unsigned("offset", offset, 64)
        check(lib.ff_compare_swap(self._handle, start, len(expected), expected, desired))

    def _gather_into(self, offsets: NDArray[np.int64], length: int, out: NDArray[Any]) -> None:
        try:
            target: object = _NO_BYTES.from_buffer(out)  # type: ignore[arg-type]
        except ValueError:  # Dates and times have no buffer format. This way is 1 µs slower.
            target = out.ctypes.data
        check(lib.ff_gather(self._handle, offsets.tobytes(), offsets.size, length, target))

    def hint(self, blocks: ArrayLike) -> None:
        """Says that these blocks will be read soon, in this order."""
        numbers = _as_positions(blocks)
        check(lib.ff_hint(self._handle, numbers.tobytes(), numbers.size))

    def declare_index(self, id_bytes: int, target: "Region", row_bytes: int) -> None:
        """Says that this region is bare row numbers into `target`, which is bare rows.

        Whenever the job reads it in order, those rows are fetched as if hinted.
        """
        width, row = unsigned("id_bytes", id_bytes, 32), unsigned("row_bytes", row_bytes, 32)
        check(lib.ff_declare_index(self._handle, width, target._handle, row))

    def pin(self) -> None:
        """Keeps all of it in the job's cache, within `local_bytes`. Raises if it can't fit."""
        self._pin_up_to(_ANY_SIZE)

    def _pin_up_to(self, end_byte: int) -> None:
        self._job.give_back_idle()
        check(lib.ff_pin_up_to(self._handle, end_byte))

    def unpin(self) -> None:
        """Ends this handle's pin, as closing it does."""
        check(lib.ff_unpin(self._handle))

    def grow(self, size_bytes: int) -> None:
        """Makes it at least this large. Whoever has it open can use the new bytes at once."""
        check(lib.ff_grow(self._handle, unsigned("size_bytes", size_bytes, 64)))
        self._describe()

    def refresh(self) -> None:
        """Brings `size_bytes` and `blocks` up to date, after others have made the region grow."""
        check(lib.ff_refresh(self._handle))
        self._describe()

    def holds(self, size_bytes: int) -> bool:
        """Whether it is so large by now."""
        return size_bytes <= self.size_bytes or size_bytes <= self._find_end(size_bytes)

    def _find_end(self, needed_bytes: int = _ANY_SIZE) -> int:
        """Its size. If that is less than is needed, nothing has been written beyond it."""
        check(lib.ff_refresh_to(self._handle, min(operator.index(needed_bytes), _ANY_SIZE)))
        self._describe()
        return self.size_bytes

    def seal(self) -> None:
        """Ends the loading of a sealed region, and lets others open it."""
        check(lib.ff_seal(self._handle))
        self._is_frozen = True

    def sync(self) -> None:
        """Waits until this sealed region is on the servers' disks."""
        check(lib.ff_sync_region(self._handle))

    def publish(self) -> None:
        """Lets others open a shared region that was created with `replace`."""
        check(lib.ff_publish(self._handle))

    def _tell_before_closing(self, reader: Any) -> None:
        """For as long as it lives, `close` first calls its `note_closing`.

        If its `is_closing_slow` says so, `close` first makes sure that it is not garbage.
        """
        vars(self).setdefault("_last_readers", WeakSet()).add(reader)

    def close(self) -> None:
        try:
            if any(reader.is_closing_slow for reader in self._last_readers):
                gc.collect()
            for reader in self._last_readers:
                reader.note_closing(self)
        finally:
            self._open_handle = None

    def __enter__(self) -> "Region":
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()
