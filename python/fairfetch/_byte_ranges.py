"""Reads ranges of many regions' bytes in one call."""

from ctypes import addressof, c_char_p, c_size_t, c_uint64, c_void_p

from ._abi import CRows, check, lib, new_bytes
from .region import Region

_FIRST_ROW = c_uint64(0)


def read_ranges(ranges: list[tuple[Region, slice]]) -> list[bytes]:
    handles = [region._handle for region, _ in ranges]
    spans = [range(region.size_bytes)[part] for region, part in ranges]
    contents = [new_bytes(len(span)) for span in spans]
    parts = (CRows * len(ranges))()
    for at, (handle, span, content) in enumerate(zip(handles, spans, contents)):
        ids, data = addressof(_FIRST_ROW), c_void_p.from_buffer(c_char_p(content))
        parts[at] = CRows(handle.address, span.start, len(span), ids, None, 1, data)
    check(lib.ff_read_rows(parts, c_size_t(len(parts))))
    return contents
