"""Makes large arrays: random values, ids of uneven popularity, and memory that forks share."""

import mmap
import os
from concurrent.futures import ThreadPoolExecutor
from typing import Any, Callable, Iterable, TypeVar

import numpy as np
from numpy.typing import NDArray

Array = NDArray[Any]
Found = TypeVar("Found")

ZIPF_EXPONENT = 0.9
_SCATTER = 2_654_435_761  # A prime above any count, so that multiplying by it permutes the ids.


def in_threads(work: Callable[[Any], Found], items: Iterable[Any]) -> list[Found]:
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as threads:
        return list(threads.map(work, items))


def in_parts(count: int, part: int, work: Callable[[slice], Found]) -> list[Found]:
    """Covers 0 to `count` in parts of that length, on all cores."""
    return in_threads(work, (slice(at, min(at + part, count)) for at in range(0, count, part)))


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
    size = int(np.prod(shape))
    memory = mmap.mmap(-1, max(size * np.dtype(dtype).itemsize, 1))
    return np.frombuffer(memory, dtype, size).reshape(shape)


def touch(shared: Array) -> None:
    """A fork inherits no page tables for shared memory, and a timed run is not to pay for them."""
    shared.reshape(-1).view(np.uint8)[::mmap.PAGESIZE].sum()
