"""The gradients of a lookup's bags, which stand for those of its rows until those are needed."""

import ctypes
import dataclasses
import functools
from typing import Any, Optional

import numpy as np
from numpy.typing import NDArray

from fairfetch._core.abi import NUMPY_API, load_native

native = load_native("_bags")


class CBags(ctypes.Structure):
    """ff_bags. It keeps alive all that it points to, unless it is copied."""

    _fields_ = [
        ("places", ctypes.c_void_p),
        ("starts", ctypes.c_void_p),
        ("count", ctypes.c_size_t),
        ("data", ctypes.c_void_p),
        ("stride", ctypes.c_size_t),
    ]


@dataclasses.dataclass(frozen=True, eq=False)
class BagGradients:
    bags: object  # As the compiled lookup has kept them.
    row_count: int  # Of the distinct rows in them.
    of_bags: NDArray[Any]  # A contiguous vector for each. Nobody changes it.

    @functools.cached_property
    def of_rows(self) -> NDArray[Any]:
        sums: NDArray[Any] = np.empty((self.row_count, self.of_bags.shape[1]), self.of_bags.dtype)
        native.sum_gradients(NUMPY_API, self.bags, self.of_bags, sums)
        return sums

    def kept(self) -> Optional["BagGradients"]:
        """With a copy of the vectors, which may be the caller's. None unless servers can use it."""
        if native.lists(self.bags) is None:
            return None
        return BagGradients(self.bags, self.row_count, self.of_bags.copy())

    def for_c(self) -> CBags:
        places, starts, are_means = native.lists(self.bags)
        vectors, count = np.ascontiguousarray(self.of_bags), len(self.of_bags)
        if are_means:
            lengths = np.diff(np.frombuffer(ctypes.string_at(starts, 4 * (count + 1)), np.uint32))
            vectors = vectors / np.maximum(lengths, 1).astype(vectors.dtype)[:, None]
        stride = vectors.shape[1] * vectors.itemsize
        described = CBags(places, starts, count, vectors.ctypes.data, stride)
        described.owners = self, vectors
        return described
