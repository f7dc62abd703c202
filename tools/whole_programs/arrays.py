"""Makes large arrays: random values, ids of uneven popularity, and memory that forks share."""

import contextlib
import ctypes
import mmap
import os
from concurrent.futures import ThreadPoolExecutor
from ctypes import c_int, c_long, c_size_t, c_void_p
from typing import Any, Callable, Iterable, Iterator, TypeVar

import numpy as np
from numpy.typing import NDArray

Array = NDArray[Any]
Found = TypeVar("Found")

ZIPF_EXPONENT = 0.9
_SCATTER = 2_654_435_761  # A prime above any count, so that multiplying by it permutes the ids.
_HUGE_PAGE = 2 << 20
_MAP_FIXED, _MADV_COLLAPSE = 0x10, 25  # Python has neither.

_mmap = ctypes.CDLL(None).mmap
_mmap.restype, _mmap.argtypes = c_void_p, [c_void_p, c_size_t, c_int, c_int, c_int, c_long]


def in_threads(work: Callable[[Any], Found], items: Iterable[Any]) -> list[Found]:
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as threads:
        return list(threads.map(work, items))


def in_parts(count: int, part: int, work: Callable[[slice], Found]) -> list[Found]:
    """Covers 0 to `count` in parts of that length, on all cores."""
    return in_threads(work, (slice(at, min(at + part, count)) for at in range(0, count, part)))


def one_ahead(work: Callable[[Any], Found], items: Iterable[Any]) -> Iterator[Found]:
    """Like `map`, but a thread works on the next item while the caller has this one's result."""
    with ThreadPoolExecutor(1) as thread:
        begun = []
        for item in items:
            begun.append(thread.submit(work, item))
            if len(begun) > 1:
                yield begun.pop(0).result()
        yield from (each.result() for each in begun)


def random_rows(rng: np.random.Generator, rows: int, width: int, limit: float) -> Array:
    """Of float32, evenly spread from -limit to limit."""
    values, seed = np.empty((rows, width), np.float32), int(rng.integers(1 << 62))

    def fill(part: slice) -> None:
        np.random.default_rng([seed, part.start]).random(dtype=np.float32, out=values[part])
        values[part] -= 0.5
        values[part] *= 2 * limit

    in_parts(rows, 1 << 15, fill)
    return values


def ids_of_ranks(ranks: Array, count: int) -> Array:
    """Scatters the popular ids, as hashing does."""
    return ranks * _SCATTER % count


def popular_ids(
    rng: np.random.Generator, count: int, shape: Any, exponent: float = ZIPF_EXPONENT
) -> Array:
    """From 0 up to `count`, by Zipf's law."""
    power = 1 - exponent
    ranks = (1 + rng.random(shape) * ((count + 1) ** power - 1)) ** (1 / power) - 1
    return ids_of_ranks(ranks.astype(np.int64), count)


def shared_zeros(shape: Any, dtype: Any) -> Array:
    """In huge pages if the kernel will, as NumPy's own large arrays are.

    Shared memory gets them only on request, and only if its mapping starts on one.
    """
    size = int(np.prod(shape))
    length = (size * np.dtype(dtype).itemsize // _HUGE_PAGE + 1) * _HUGE_PAGE
    room = mmap.mmap(-1, length + _HUGE_PAGE, mmap.MAP_PRIVATE)
    content = np.frombuffer(room, np.uint8)
    offset = -content.ctypes.data % _HUGE_PAGE
    start, flags = content.ctypes.data + offset, mmap.MAP_SHARED | mmap.MAP_ANONYMOUS | _MAP_FIXED
    if _mmap(start, length, mmap.PROT_READ | mmap.PROT_WRITE, flags, -1, 0) != start:
        raise MemoryError(f"can't map {length} bytes")
    content[offset:offset + length:_HUGE_PAGE] = 0
    with contextlib.suppress(OSError):
        room.madvise(_MADV_COLLAPSE, offset, length)
    return np.frombuffer(room, dtype, size, offset).reshape(shape)


def touch(shared: Array) -> None:
    """A fork inherits no page tables for shared memory, and a timed run is not to pay for them."""
    shared.reshape(-1).view(np.uint8)[::mmap.PAGESIZE].sum()
