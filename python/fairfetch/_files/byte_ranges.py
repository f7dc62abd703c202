"""Reads ranges of many regions' bytes in one call."""

import ctypes
from ctypes import c_char_p, c_size_t, c_uint64, c_void_p
from typing import Optional

from fairfetch._core.abi import check, lib, new_bytes
from fairfetch._core.layout import KEYED_MAGIC
from fairfetch.file import File
from fairfetch.region import Region

_FIRST_ROW = bytes(8)


class _Rows(ctypes.Structure):
    _fields_ = [
        ("region", c_void_p),
        ("first_byte", c_uint64),
        ("row_bytes", c_uint64),
        ("ids", c_char_p),
        ("stops", c_void_p),
        ("count", c_size_t),
        ("data", c_char_p),
    ]


def _read_if_counted(region: Region, part: slice) -> Optional[bytes]:
    """A table's header counts its rows. File reads it before them, and before the size."""
    start, head = part.start or 0, region.first_block_bytes
    if region._is_frozen:
        return None
    if 0 <= start < head and (part.stop is None or part.stop > head):
        return File(region).read_at(start, None if part.stop is None else part.stop - start)
    if (span := range(region.size_bytes)[part]) and span.start < len(KEYED_MAGIC):
        return File(region).read_at(span.start, len(span))  # It refuses a keyed table.
    return None


def read_ranges(ranges: list[tuple[Region, slice]]) -> list[bytes]:
    singly = [_read_if_counted(*each) for each in ranges]
    others = iter(_read_together([each for each, read in zip(ranges, singly) if read is None]))
    return [next(others) if read is None else read for read in singly]


def _read_together(ranges: list[tuple[Region, slice]]) -> list[bytes]:
    handles = [region._handle for region, _ in ranges]
    spans = [range(region.size_bytes)[part] for region, part in ranges]
    contents = [new_bytes(len(span)) for span in spans]
    parts = (_Rows * len(ranges))()
    for at, (handle, span, content) in enumerate(zip(handles, spans, contents)):
        parts[at] = _Rows(handle.address, span.start, len(span), _FIRST_ROW, None, 1, content)
    check(lib.ff_read_rows(parts, c_size_t(len(parts))))
    return contents
