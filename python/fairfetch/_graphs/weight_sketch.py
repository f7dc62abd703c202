"""Decides when far weights get a local sketch, and how fine a one. See weight_sketch.h."""

import threading
from typing import Optional

import numpy as np

from fairfetch._core.reservation import Reservation
from fairfetch._graphs.csr import Csr, Sketch, mark_count
from fairfetch._tables.kernels import Rows
from fairfetch.table import Table

_LOW_BITS = range(2, 9)
_DRAW_BYTES = 128  # About what a draw moves without a sketch.
_LEAST_PRICE = 1 << 20  # Reserving takes some calls to the agent.


def _words(weights: Table, low_bits: int) -> int:
    return mark_count(weights.shape[0]) * (2 + low_bits) + 1


class Sketcher:
    """It reads all the weights once their draws would have moved as much, so at worst twice as much
    moves. The sketch lies within the job's `local_bytes`. Thread-safe.
    """

    def __init__(self) -> None:
        self._lock, self._marks = threading.Lock(), object()
        self._kept: Optional[tuple[object, Sketch, Reservation]] = None
        self._moved_bytes = 0

    def give_back(self) -> None:
        self._kept = None

    def sketch(
        self, csr: Csr, weights: Optional[Rows], marks: object, draws: int
    ) -> Optional[Sketch]:
        """For so many coming draws. The marks are new whenever the lists or the weights are."""
        if (kept := self._kept) is not None:
            made_for, sketch, reservation = kept
            if made_for is marks and reservation.resize(sketch.words.nbytes) >= sketch.words.nbytes:
                return sketch
            self.give_back()
            del kept, sketch, reservation
        if not isinstance(weights, Table) or not weights.region._is_frozen:
            return None
        if marks is not self._marks:
            self._marks, self._moved_bytes = marks, 0
        self._moved_bytes += draws * _DRAW_BYTES
        if self._moved_bytes < max(weights.nbytes, _LEAST_PRICE) or not self._lock.acquire(False):
            return None
        try:
            self._moved_bytes = 0
            return self._make(csr, weights, marks)
        finally:
            self._lock.release()

    def _make(self, csr: Csr, weights: Table, marks: object) -> Optional[Sketch]:
        reservation = Reservation(weights.region._job)
        reservation.resize(0)
        fitting = [bits for bits in _LOW_BITS if 4 * _words(weights, bits) <= reservation.most]
        if not fitting:
            return None
        sketch = Sketch(np.zeros(_words(weights, fitting[-1]), np.uint32), fitting[-1])
        if reservation.resize(sketch.words.nbytes) < sketch.words.nbytes:
            return None
        csr.fill(sketch)
        self._kept = marks, sketch, reservation
        weights.region._job.keepers.add(self)
        return sketch
