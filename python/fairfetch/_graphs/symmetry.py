"""Tells whether each edge is there both ways with the same weight, by a sum of hashes."""

from typing import Any, Optional

import numpy as np
from numpy.typing import NDArray

from fairfetch._graphs.csr import windows
from fairfetch._tables.kernels import Rows

Words = NDArray[np.uint64]

_EDGES_IN_CACHE = 1 << 13  # Temporary arrays of so many stay in the processor's cache.
_MIXERS = np.uint64(0xBF58476D1CE4E5B9), np.uint64(0x94D049BB133111EB)  # SplitMix64's.
_HALF = np.uint64(32)


def _mix(words: Words) -> Words:
    """In place. Round weights differ only in their top bits, so those are folded down first."""
    for mixer in _MIXERS:
        words ^= words >> _HALF
        words *= mixer
    words ^= words >> _HALF
    return words


def _checksum(first: Words, second: Words, weights: Optional[Words]) -> int:
    mixed = _mix((first << _HALF | first >> _HALF) ^ second)
    return int((mixed if weights is None else _mix(mixed + weights)).sum())


class Symmetry:
    """Takes the edges in any order."""

    def __init__(self) -> None:
        self._difference = 0  # The edges' checksum, less that of their reverses.

    def add(
        self, sources: NDArray[Any], targets: NDArray[Any], weights: Optional[NDArray[Any]] = None
    ) -> None:
        for first in range(0, len(sources), _EDGES_IN_CACHE):
            part = slice(first, first + _EDGES_IN_CACHE)
            one, other = sources[part].astype(np.uint64), targets[part].astype(np.uint64)
            # Adding 0 makes the two zeros one.
            bits = None if weights is None else (weights[part].astype(float) + 0).view(np.uint64)
            self._difference += _checksum(one, other, bits) - _checksum(other, one, bits)

    def holds(self) -> bool:
        return self._difference % (1 << 64) == 0


def is_symmetric(indptr: Rows, indices: Rows, weights: Optional[Rows]) -> bool:
    symmetry = Symmetry()
    for vertices, edges in windows(indptr):
        ends = indptr[np.arange(vertices.start, vertices.stop + 1)].astype(np.int64)
        sources = np.repeat(np.arange(vertices.start, vertices.stop), np.diff(ends))
        places = np.arange(edges.start, edges.stop)
        symmetry.add(sources, indices[places], None if weights is None else weights[places])
    return symmetry.holds()
