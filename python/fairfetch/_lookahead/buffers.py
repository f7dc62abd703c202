"""Uses the memory of batches that the program has dropped again.

The allocator gives large arrays back to the kernel, and faulting one in takes longer than filling
it: ten times longer, at times, on a virtual machine.
"""

import math
import threading
import weakref
from typing import Any

import numpy as np
from numpy.typing import NDArray

_LEAST_BYTES = 1 << 20
_MOST_BUFFERS = 5  # The program's, and those of the batches that are under way.


class _Loan:
    """Every view and tensor of an array keeps its loan alive."""

    def __init__(self, buffer: NDArray[np.uint8]) -> None:
        self.buffer, self.__array_interface__ = buffer, buffer.__array_interface__


class Buffers:
    """For arrays of about one size. Thread-safe."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._lent: list[tuple[NDArray[np.uint8], weakref.ref[_Loan]]] = []

    def empty(self, shape: tuple[int, ...], dtype: "np.dtype[Any]") -> NDArray[Any]:
        size = math.prod(shape) * dtype.itemsize
        if size < _LEAST_BYTES:
            return np.empty(shape, dtype)
        with self._lock:
            free = [at for at, (_, loan) in enumerate(self._lent) if loan() is None]
            fitting = [at for at in free if size <= len(self._lent[at][0]) <= 3 * size]
            old = self._lent.pop((fitting or free)[-1])[0] if free else None
            buffer = old if fitting and old is not None else np.empty(size + size // 8, np.uint8)
            loan = _Loan(buffer)
            self._lent = [*self._lent, (buffer, weakref.ref(loan))][-_MOST_BUFFERS:]
        return np.asarray(loan)[:size].view(dtype).reshape(shape)
