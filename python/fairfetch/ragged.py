"""Tables of strings, bytes or lists.

Each is one sealed region, with little-endian integers. tests/python/test_ragged.py has one of each
format, which every release must open. By offset, it has:
- At 0 (8 bytes): The byte 0x93, and `FFRAGGD`.
- At 8 (4 bytes): The format's number, which is 1.
- At 12 (2 bytes): 0 for strings in UTF-8, 1 for bytes, 2 for lists.
- At 14 (1 byte): 1 if Arrow's type had offsets of 64 bits.
- At 16 and 24 (8 bytes each): The numbers of rows and of values.
- At 32 (32 bytes): The values' dtype as NumPy writes it, such as `<i4`, and then zeros.
- At 4,096: The values.
- At the next multiple of 4,096: Each row's start and stop among the values, counted from 1, or 0
  and 0 for a null. They have 4 bytes each, or 8 if there are 2³² − 1 values or more.
"""

import struct
import tempfile
from collections.abc import Iterator
from typing import IO, Any, Optional, Union

import numpy as np
from numpy.typing import ArrayLike, NDArray

from fairfetch._core.abi import BLOCK_SIZE
from fairfetch._core.layout import RAGGED_MAGIC, Layout
from fairfetch._tables.ragged_rows import RowKind, flatten, for_arrow
from fairfetch._tables.storing import Create, Report, Stream
from fairfetch.region import STEP_BYTES, Region
from fairfetch.table import Table

Ids = Union[ArrayLike, slice]

_FORMAT = 1
# The magic, the format, the RowKind, whether Arrow's type is large, the rows, the values, and
# their dtype.
_HEADER = struct.Struct("<8sIH?xQQ32s")
_ROWS_AT_ONCE = 4096  # Of an iteration.


def _layouts(rows: int, values: int, dtype: "np.dtype[Any]") -> tuple[Layout, Layout]:
    """Of the values, and of each row's start and stop. Values count from 1, so 0 marks a null."""
    content = Layout(dtype, (1 + values,), BLOCK_SIZE - dtype.itemsize)
    place, end = np.dtype("<u4" if 1 + values < 1 << 32 else "<u8"), content.size_bytes
    return content, Layout(place, (rows, 2), end + -end % BLOCK_SIZE)


class RaggedTable:
    """Sealed rows of unequal length, from Job.store_ragged or Job.ragged. Thread-safe.

    Ids are as a Table's. A batch takes two reads: one of the rows' places, and one of their values.
    """

    def __init__(self, region: Region) -> None:
        start = region.gather(0, min(_HEADER.size, region.size_bytes)).tobytes()
        if len(start) < _HEADER.size or not start.startswith(RAGGED_MAGIC):
            raise ValueError(f"region '{region.name}' is not a table that store_ragged made")
        _, version, kind, self._is_large, rows, values, name = _HEADER.unpack(start)
        if version != _FORMAT:
            raise ValueError(f"'{region.name}' has format {version}, which needs a later release")
        damaged = ValueError(f"table '{region.name}' is cut short, or its header is damaged")
        try:
            self._kind, self.dtype = RowKind(kind), np.dtype(name.rstrip(b"\0").decode())
        except (ValueError, TypeError, SyntaxError):
            raise damaged from None
        content, places = _layouts(rows, values, self.dtype)
        fits = self.dtype.kind in "biufcmM" if kind == RowKind.LIST else self.dtype == np.uint8
        if not fits or places.size_bytes != region.size_bytes:
            raise damaged
        self.region = region
        self._values = Table._laid_out(region, content)
        self._places = Table._laid_out(region, places)

    def __len__(self) -> int:
        return len(self._places)

    def __repr__(self) -> str:
        return f"<fairfetch.RaggedTable {self.region.name!r}: {len(self)} rows>"

    def __getitem__(self, ids: Ids) -> Any:
        """A str, bytes, an ndarray or None for one id, and a list of those for several."""
        places = self._places_of(ids)
        values, offsets, is_present = self._read(places)
        content: Any = values if self._kind == RowKind.LIST else values.tobytes()
        must_decode = self._kind == RowKind.STR
        if must_decode and content.isascii():  # The offsets then count characters too.
            content, must_decode = content.decode(), False
        ends = offsets.tolist()
        rows = [content[start:stop] for start, stop in zip(ends, ends[1:])]
        if must_decode:
            rows = list(map(bytes.decode, rows))
        if is_present is not None:
            rows = [row if is_there else None for row, is_there in zip(rows, is_present.tolist())]
        return rows if places.ndim == 2 else rows[0]

    def __iter__(self) -> Iterator[Any]:
        for start in range(0, len(self), _ROWS_AT_ONCE):
            yield from self[start:start + _ROWS_AT_ONCE]

    def flat(self, ids: Ids) -> tuple[NDArray[Any], NDArray[np.int64]]:
        """Their values back to back, and where each row begins, with the total last.

        A string's values are its bytes in UTF-8, and a null has none.
        """
        return self._read(self._places_of(ids))[:2]

    def to_arrow(self, ids: Ids = slice(None)) -> Any:
        """Those rows as a pyarrow.Array, with no Python object for each.

        Dictionaries, views and fixed sizes come back as plain types.
        """
        import pyarrow as pa  # The package doesn't need it.

        values, offsets, is_present = self._read(self._places_of(ids))
        is_large = self._is_large or len(values) >= 1 << 31
        bits = None if is_present is None else np.packbits(is_present, bitorder="little")
        parts: list[Any] = [bits, offsets if is_large else offsets.astype(np.int32), values]
        children = None
        if self._kind == RowKind.LIST:
            children = [pa.array(for_arrow(parts.pop()))]
            kind = (pa.large_list if is_large else pa.list_)(children[0].type)
        elif self._kind == RowKind.STR:
            kind = pa.large_string() if is_large else pa.string()
        else:
            kind = pa.large_binary() if is_large else pa.binary()
        buffers = [None if part is None else pa.py_buffer(part) for part in parts]
        return pa.Array.from_buffers(kind, len(offsets) - 1, buffers, children=children)

    def pin(self) -> None:
        """Keeps the table in the job's cache, within `local_bytes`. Raises if it can't fit."""
        self.region.pin()

    def unpin(self) -> None:
        self.region.unpin()

    def _read(
        self, places: NDArray[Any]
    ) -> tuple[NDArray[Any], NDArray[np.int64], Optional[NDArray[np.bool_]]]:
        """Values, offsets and, if any row is null, which are not."""
        starts, stops = places.reshape(-1, 2).T.copy()
        values, offsets = self._values.ranges(starts, stops)
        return values, offsets, None if np.count_nonzero(starts) == len(starts) else starts != 0

    def _places_of(self, ids: Ids) -> NDArray[Any]:
        if isinstance(ids, tuple) or (places := self._places[ids]).ndim > 2:
            raise IndexError("the ids of a ragged table have one axis")
        return places


def store_rows(create: Create, source: Any, report: Report) -> Region:
    """The rows' lengths wait in $TMPDIR, since their places lie after all the values."""
    region = create(Layout(np.dtype(np.uint8), (0,), BLOCK_SIZE), 0)
    stream, rows, count, is_large = Stream(region), 0, 0, False
    kind: Optional[RowKind] = None
    name = ""  # Of the values' dtype.
    with tempfile.SpooledTemporaryFile(STEP_BYTES) as lengths:
        chunks = source if isinstance(source, Iterator) else [source]
        for number, flat in enumerate(map(flatten, chunks)):
            kind = flat.kind if kind is None else kind
            found = name if flat.values is None else flat.values.dtype.str
            if flat.kind not in (None, kind) or name not in ("", found):
                raise ValueError(f"the rows of chunk {number} differ in type from those before")
            if flat.values is not None:
                stream.write(flat.values)
                count += len(flat.values)
            lengths.write(flat.lengths.tobytes())
            name, rows, is_large = found, rows + len(flat.lengths), is_large or flat.is_large
            report(rows, None)
        dtype = np.dtype(name or (np.float64 if kind == RowKind.LIST else np.uint8))
        _write_places(stream, _layouts(rows, count, dtype)[1], lengths)
    fields = kind or RowKind.STR, is_large, rows, count, dtype.str.encode()
    region.scatter(0, _HEADER.pack(RAGGED_MAGIC, _FORMAT, *fields))
    report(rows, rows)
    return region


def _write_places(stream: Stream, layout: Layout, spooled_lengths: IO[bytes]) -> None:
    stream.write(np.zeros(layout.offset - stream.end, np.uint8))
    spooled_lengths.seek(0)
    end = 1
    while part := spooled_lengths.read(STEP_BYTES // 4):
        lengths = np.frombuffer(part, np.int64)
        stops = end + np.cumsum(lengths.clip(0))
        places = np.empty((len(lengths), 2), layout.dtype)
        places[:, 0], places[:, 1], end = stops - lengths, stops, stops[-1]
        places[lengths < 0] = 0
        stream.write(places)
    stream.flush()
