"""The fewest bytes that a cache must fetch, to set beside those that a store did."""

from typing import Sequence

import numpy as np
from arrays import Array


def with_foresight(
    batches: Sequence[Array], sizes: Array, room_bytes: int, keeps_last_batch: bool = False
) -> int:
    """By Belady's rule, from empty. A batch has distinct items, which are indices of `sizes`."""
    never = len(batches)
    next_use, later_uses = np.full(len(sizes), never), []
    for number in reversed(range(never)):
        later_uses.append(next_use[batches[number]])
        next_use[batches[number]] = number
    is_local, fetched = np.zeros(len(sizes), bool), 0
    for batch, later in zip(batches, reversed(later_uses)):
        fetched += int(sizes[batch[~is_local[batch]]].sum())
        next_use[batch], is_local[batch] = later, not keeps_last_batch
        held = np.flatnonzero(is_local)
        held = held[np.argsort(next_use[held], kind="stable")]
        is_local[held[np.cumsum(sizes[held]) > room_bytes]] = False
        is_local[batch] |= keeps_last_batch
    return fetched


def with_hottest_kept(uses: Array, row_bytes: int, room_bytes: int) -> int:
    """For reads that can't be seen ahead: the rows with the most uses are local from the start."""
    return row_bytes * int(np.sort(uses)[::-1][room_bytes // row_bytes:].sum())
