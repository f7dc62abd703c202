"""Judges a tenant's demand p99 with prefetching on, against its p99 with prefetching off."""

from typing import NamedTuple, Optional

import numpy as np
from arrays import Array

PROMISED_RATIO = 1.5
LEAST_READS = 10_000
STEADY_CONTROL = 0.8, 1.25


class Verdict(NamedTuple):
    """Over the reads of all runs. A slow one took over 1.5 times the p99 with prefetching off."""

    ratio: float
    control: Optional[float]  # The same ratio between alternate runs with prefetching off.
    slow_reads: tuple[int, int]  # With prefetching on, and off.
    reads: tuple[int, int]

    @property
    def word(self) -> str:
        if self.control is None or min(self.reads) < LEAST_READS:
            return "undecided"
        if STEADY_CONTROL[0] <= self.control <= STEADY_CONTROL[1]:
            return "held" if self.ratio <= PROMISED_RATIO else "broken"
        noise = max(self.control, 1 / self.control)
        return "broken" if self.ratio > PROMISED_RATIO * noise else "undecided"


def _p99(runs: list[Array]) -> float:
    return float(np.percentile(np.concatenate(runs), 99))


def judge(on: list[Array], off: list[Array]) -> Verdict:
    """Takes each run's waits."""
    slow = PROMISED_RATIO * _p99(off)
    all_on, all_off = np.concatenate(on), np.concatenate(off)
    return Verdict(
        _p99(on) / _p99(off),
        _p99(off[::2]) / _p99(off[1::2]) if len(off) > 1 else None,
        (int(np.sum(all_on > slow)), int(np.sum(all_off > slow))),
        (len(all_on), len(all_off)),
    )
