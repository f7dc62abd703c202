"""Finds a region's lost blocks. A failed read tells only that there is one."""

from typing import Iterator

from fairfetch._core.abi import Error, Status
from fairfetch.region import Region

_BLOCKS_AT_ONCE = 1024
_EXTENT_BLOCKS = 32  # So many in a row lie in one shard.


def _has_loss(region: Region, starts: range) -> bool:
    try:
        region.gather(starts, 1)
    except Error as error:
        if error.status != Status.DATA_LOST:
            raise
        return True
    return False


def _lost_among(region: Region, starts: range) -> list[range]:
    if not _has_loss(region, starts):
        return []
    if len(starts) == 1:
        return [range(starts[0], min(starts[0] + starts.step, region.size_bytes))]
    half = len(starts) // 2
    left, right = _lost_among(region, starts[:half]), _lost_among(region, starts[half:])
    if left and right and left[-1].stop == right[0].start:
        right[0] = range(left.pop().start, right[0].stop)
    return left + right


def next_block_start(region: Region, offset: int) -> int:
    """The first from this offset on, which is beyond the first block."""
    return offset + (region.first_block_bytes - offset) % region.block_bytes


def require_no_lost_extent(region: Region, offset: int, length: int) -> None:
    """It reads a byte in each extent of these bytes."""
    last, step = offset + length - 1, _EXTENT_BLOCKS * region.block_bytes
    region.gather([*range(next_block_start(region, offset), last, step), last], 1)


def lost_spans(region: Region, offset: int) -> Iterator[range]:
    """The bytes of those that begin from there on, in spans of a few MB at most."""
    starts = range(next_block_start(region, offset), region.size_bytes, region.block_bytes)
    for at in range(0, len(starts), _BLOCKS_AT_ONCE):
        yield from _lost_among(region, starts[at:at + _BLOCKS_AT_ONCE])
