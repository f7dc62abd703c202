"""Reads ranges of many regions' bytes in one call."""

import ctypes
from ctypes import c_char_p, c_size_t, c_uint64, c_void_p

from ._abi import check, lib, new_bytes
from .region import Region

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


def read_ranges(ranges: list[tuple[Region, slice]]) -> list[bytes]:
    handles = [region._handle for region, _ in ranges]
    spans = [range(region.size_bytes)[part] for region, part in ranges]
    contents = [new_bytes(len(span)) for span in spans]
    parts = (_Rows * len(ranges))()
    for at, (handle, span, content) in enumerate(zip(handles, spans, contents)):
        parts[at] = _Rows(handle.address, span.start, len(span), _FIRST_ROW, None, 1, content)
    check(lib.ff_read_rows(parts, c_size_t(len(parts))))
    return contents
