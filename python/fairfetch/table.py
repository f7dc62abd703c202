"""Tables: regions that are read and written by row."""

import copy
import functools
import math
import operator
from typing import TYPE_CHECKING, Any, Callable, Iterable, Optional, Union, cast

import numpy as np
from numpy.typing import ArrayLike, DTypeLike, NDArray

from fairfetch._core.abi import BLOCK_SIZE, NUMPY_API, Place, Rows, check
from fairfetch._core.elements import as_new_rows, as_rows, element_of
from fairfetch._core.in_place import without_operators_in_place
from fairfetch._core.layout import Layout, Shape, find_layout
from fairfetch._core.values import is_comparable
from fairfetch._tables.appends import Appends
from fairfetch._tables.numpy_index import index_as_numpy, read_only, whole_rows
from fairfetch._tables.numpy_take import take_as_numpy
from fairfetch._tables.plain_header import PlainHeader
from fairfetch._tables.spare_room import despite_lost_room, set_lost_end
from fairfetch.region import Region, as_integers

if TYPE_CHECKING:
    from concurrent.futures import Future

_REPLACE = 0  # In place of an ff_element.

# Each may give something to be pickled in place of a table's region.
stand_ins: list[Callable[["Table"], Any]] = []


def stand_in_for(table: "Table") -> Any:
    return next(filter(None, (each(table) for each in stand_ins)), None)


def _blank(kind: "type[Table]") -> "Table":
    return kind.__new__(kind)


def _present_layout(region: Region, dtype: Optional[DTypeLike], row_shape: Shape) -> Layout:
    def read(length: int) -> bytes:
        return region.gather(0, length).tobytes()

    while True:
        size_bytes = region.size_bytes
        try:
            return find_layout(region.name, size_bytes, read, dtype, row_shape)
        except ValueError:
            if region.kind == "sealed" or not region.holds(size_bytes + 1):  # After an append.
                raise


@without_operators_in_place("call its `add`, or assign to `table[:]`")
class Table(Rows):
    """`table[ids]` is a copy of what NumPy would give, fetched in one batch without the GIL.

    Where NumPy would give a view, the copy is read-only, since a write to it would be lost.
    The region holds a .npy file or, if `dtype` is given, bare rows of `row_shape`.
    Only a block is written atomically, so rows that span blocks are written only with `torn_rows`.

    To change a read-only result, take its `copy()`. numpy.add.at, and tensors from
    torch.from_numpy, torch.as_tensor, torch.frombuffer or DLPack, ignore that flag, and change only
    the copy. fairfetch.torch.as_tensor gives a tensor that refuses writes. numpy.take reads only
    the rows that it needs. Writes take whole rows.

    Rows of up to 4 KB never span blocks in a region from `store(writable=True)`, `empty`,
    `create(row_bytes=N)`, `put --row-bytes N` or `put` of a .npy file, because those pad each
    block. Sizes, byte offsets, files and mappings leave the padding out. With `torn_rows`, a reader
    may see a row half written, and an error or two writers may leave it mixed.

    copy.deepcopy of a table that isn't sealed copies its rows to a private region. That goes with
    the copy, in whichever process has it last, or with the job once the copy has been pickled.
    """

    _slice = slice  # A finalizer may write after Python has emptied its builtins.

    def __init__(
        self,
        region: Region,
        dtype: Optional[DTypeLike] = None,
        row_shape: Shape = (),
        *,
        torn_rows: bool = False,
    ) -> None:
        layout = _present_layout(region, dtype, row_shape)
        if not layout.shape:
            raise ValueError(f"region '{region.name}' holds one value, not rows")
        if layout.by_column:
            raise ValueError(
                f"region '{region.name}' is stored by column: map it with map_sealed, or copy "
                "the array with store, which lays it out by row"
            )
        grows = layout.grows and Appends.have_room(region, layout)
        layout = layout._replace(grows=grows, may_be_lengthened=layout.grows and not grows)
        self._lay_out(region, layout._replace(torn_rows=torn_rows))

    def __setstate__(self, state: tuple[Region, Layout]) -> None:
        region, layout = state
        if not layout.grows and layout.row_bytes > 0 and Appends.have_room(region, layout):
            # A pickle of release 0.2 does not say, so the region's header must.
            layout = layout._replace(grows=Appends(region, layout).length() is not None)
        self._take_over(region, layout)

    def _take_over(self, region: Region, layout: Layout) -> None:
        """A copy is given the layout, since the region's first bytes may suggest another by now."""
        self._lay_out(region, layout)
        rows = self._appends.length() if self._appends is not None else None
        if rows is not None and rows < self._rows:  # It was pickled after a restored backup.
            len(self)

    def _lay_out(self, region: Region, layout: Layout) -> None:
        self.region, self.dtype, self.ndim = region, layout.dtype, len(layout.shape)
        self._row_shape = layout.shape[1:]
        self._row_bytes = layout.row_bytes
        self._offset = layout.offset
        self._element = element_of(self.dtype)
        self._take_length(layout)
        sizes = (self._rows, self._row_bytes, self._offset)
        handle = (region, "_open_handle", region._handle.address)
        row_shape = tuple(self._row_shape)
        super().__init__(NUMPY_API, check, self.dtype, row_shape, *handle, *sizes)
        self._appends: Optional[Appends] = None
        self._header: Union[Appends, PlainHeader, None] = None  # If that may give another length.
        if layout.grows and layout.row_bytes > 0 and Appends.have_room(region, layout):
            self._header = self._appends = Appends(region, layout)
        elif layout.may_be_lengthened and layout.row_bytes > 0 and region.kind != "sealed":
            self._header = PlainHeader(region, layout)
        if self._header is not None:
            self._lengthen(self._rows)

    def _has_torn_rows(self, layout: Layout) -> bool:
        # Nobody else reads a region that is to be sealed, and a write in doubt prevents its seal.
        return (
            not layout.torn_rows
            and self.region.kind != "sealed"
            and layout.spans_blocks(self.region.first_block_bytes, self.region.block_bytes)
        )

    def _take_length(self, layout: Layout) -> None:
        self._refuses_writes = self._has_torn_rows(layout)
        self._layout, self.shape, self._rows = layout, layout.shape, layout.shape[0]
        self.size = math.prod(layout.shape)
        self.nbytes = layout.size_bytes - layout.offset

    def _grow_to(self, rows: int) -> int:
        """Gives the length. Of several threads, the last to finish leaves the greatest."""
        while (rows := self._lengthen(rows)) != self._rows:
            self._take_length(self._layout._replace(shape=(rows, *self._row_shape)))
        return rows

    def __len__(self) -> int:
        """Includes all appends that have returned, on any node, and brings `shape` up to date."""
        if self._header is None or self.region._open_handle is None:
            return self._rows
        known, rows = self._rows, self._header.length()
        if rows is None:
            return self._rows
        if rows < known:  # The cluster has been restored from a backup.
            self._shorten(rows)
        if not self.region.holds(self._offset + rows * self._row_bytes):
            raise ValueError(f"region '{self.region.name}' is shorter than its .npy header says")
        return self._grow_to(rows)

    def _require_rows(self, end: int) -> None:
        """For the base class, once a restore may have shortened the table."""
        if (length := len(self)) < end:
            raise IndexError(f"a restore has left the table only {length} rows")

    def append(self, rows: ArrayLike) -> range:
        """Adds rows at the end, and gives their ids. Any number of nodes may do so at once.

        The table must come from `empty` or `store(writable=True)`, and only its own tenant can
        append. It keeps up to an eighth of spare room, and at least 256 KiB, within the quota. Rows
        are rounded to a table's floats, but any other change of a value raises TypeError.

        Appends take effect whole, in the order of their ids, and readers never wait. Once it has
        returned, every handle sees the rows through `len`, a slice, a negative id or an id past the
        old end. An append that stalls loses its place to later ones, and gets other ids when it
        goes on. One that raises has added no row, unless the status is WRITE_UNKNOWN or it was
        interrupted: it has then added all or none.
        """
        if self._appends is None:
            raise ValueError(
                f"table '{self.region.name}' can't grow: that takes one from `empty` or "
                "`store(writable=True)`"
            )
        values = as_new_rows(rows, self.dtype)
        if values.shape[:1] == (0,):
            return range(end := len(self), end)
        if (values.ndim, values.shape[1:]) != (self.ndim, self._row_shape):
            raise ValueError(
                f"table '{self.region.name}' can't grow by an array of shape {values.shape}, which "
                f"doesn't hold rows of shape {self._row_shape}"
            )
        if not self._refuses_writes and self._row_bytes <= BLOCK_SIZE:
            grown = self._layout._replace(shape=(self._rows + len(values), *self._row_shape))
            if self._has_torn_rows(grown):
                raise ValueError(
                    f"table '{self.region.name}' would get rows that span blocks, and then refuse "
                    "writes: copy it with `store(writable=True)`"
                )
        ids = despite_lost_room([self], functools.partial(self._appends.append, values))
        self._grow_to(ids.stop)
        return ids

    def __repr__(self) -> str:
        return f"<fairfetch.Table {self.region.name!r}: {self.dtype}{list(self.shape)}>"

    def __eq__(self, other: object) -> bool:
        """A table is a handle, which equals only itself. A plain False would pass for NumPy's."""
        # NumPy's own objects compare with all the rows.
        is_foreign = not isinstance(other, (Table, np.ndarray, np.generic))
        if is_foreign and is_comparable(other, self.dtype):
            raise TypeError("a table doesn't compare its values: compare rows, such as table[:]")
        return object.__eq__(self, other)

    __hash__ = object.__hash__

    def __array__(self, dtype: DTypeLike = None, copy: Optional[bool] = None) -> NDArray[Any]:
        if copy is False:
            raise ValueError("a table's rows must be copied: use map_sealed for a view")
        rows = self._read_range(range(len(self)))
        return np.asarray(rows if copy else read_only(rows), dtype)

    def __reduce__(self) -> tuple[Any, ...]:
        return _blank, (type(self),), (stand_in_for(self) or self.region, self._layout)

    def __copy__(self) -> "Table":
        return self  # It is a handle, and its base class can't be copied.

    def __deepcopy__(self, memo: dict[int, Any]) -> "Table":
        """Unless it is sealed, its rows are copied to a private region."""
        key = -self.region._id  # No object's. Tables of one region go on sharing its copy.
        if key not in memo:
            region = self.region
            memo[key] = copy.copy(region) if region._is_frozen else region._private_copy()
        return self._laid_out(memo[key], self._layout)

    @classmethod
    def _laid_out(cls, region: Region, layout: Layout) -> "Table":
        table = _blank(cls)
        table._take_over(region, layout)
        return table

    def _look_up_slowly(self, ids: Union[ArrayLike, slice]) -> NDArray[Any]:
        """For the ids that the base class doesn't take as they are, or a closed region."""
        self.region._handle  # Raises if it is closed.
        if isinstance(ids, tuple):
            return index_as_numpy(self, ids)
        if cast(object, ids) is ...:
            return index_as_numpy(self, (ids,))
        if not isinstance(ids, slice):
            return self[self._converted(ids)]
        return read_only(self._read_range(self._range(ids)))

    def take(
        self, ids: Union[ArrayLike, slice], out: Optional[NDArray[Any]] = None, **as_numpy: Any
    ) -> NDArray[Any]:
        """`table[ids]`, into `out` if given. With `axis` or `mode` it is numpy.take."""
        if as_numpy:
            return take_as_numpy(self, ids, out, **as_numpy)
        if out is None:
            return self[ids]
        if not self._take(ids, out):
            self._take_slowly(ids, out)
        return out

    def _take_slowly(self, ids: Union[ArrayLike, slice], out: NDArray[Any]) -> None:
        numbers = self._row_numbers(ids)
        shape = (*numbers.shape, *self._row_shape)
        if not isinstance(out, np.ndarray):
            raise TypeError(f"out must be an ndarray, not {type(out).__name__}")
        if out.dtype != self.dtype:
            raise TypeError(f"out holds {out.dtype}, not {self.dtype}")
        if out.shape != shape:
            raise ValueError(f"out has the shape {out.shape}, not {shape}")
        if not self._take(numbers, out):
            out[...] = self[numbers]

    def take_async(self, ids: Union[ArrayLike, slice]) -> "Future[NDArray[Any]]":
        """Starts `table[ids]`. It moves as a prefetch until someone waits for it.

        Giving the Future a callback counts as waiting, and dropping it gives the read up.
        """
        return gather_async([(self, ids)], operator.itemgetter(0))

    def ranges(self, starts: ArrayLike, stops: ArrayLike) -> tuple[NDArray[Any], NDArray[np.int64]]:
        """Those rows back to back, and where each range begins among them, with the total last."""
        return self._ranges(starts, stops) or self._ranges_slowly(starts, stops)

    def _ranges_slowly(
        self, starts: ArrayLike, stops: ArrayLike
    ) -> tuple[NDArray[Any], NDArray[np.int64]]:
        self.region._handle
        first, last = as_integers(starts), as_integers(stops)
        if first.ndim != 1 or first.shape != last.shape:
            raise ValueError(
                f"starts and stops must have one axis of one length: {first.shape} and {last.shape}"
            )
        length = len(self) if last.max(initial=0) > self._rows else self._rows
        for at in np.flatnonzero((first < 0) | (last > length) | (first > last))[:1]:
            named = f"range {at}, from {first[at]} to {last[at]},"
            if first[at] > last[at]:
                raise ValueError(f"{named} stops before it starts")
            raise IndexError(f"{named} is outside a table of {length} rows")
        return self.ranges(np.array(first), np.array(last))

    def __setitem__(self, ids: Union[ArrayLike, slice], rows: ArrayLike) -> None:
        """Replaces rows, in one batch. Of repeated ids the later wins."""
        if ids.__class__ is self._slice and self._appends is not None and not self._refuses_writes:
            ids, rows = set_lost_end(self, cast(slice, ids), rows)
        if self._refuses_writes or not self._update((self, ids, rows, _REPLACE)):
            update([(self, ids, rows)], adds=False)

    def add(self, ids: Union[ArrayLike, slice], rows: ArrayLike) -> None:
        """Adds to rows at their servers, as numpy.add.at does: repeated ids accumulate.

        `rows` are first converted to the table's dtype. Unlike `table[ids] += rows`, this loses
        nothing to another writer.
        """
        if not self._update((self, ids, rows, self._element_to_write(adds=True))):
            update([(self, ids, rows)], adds=True)

    def _element_to_write(self, adds: bool) -> int:
        """Raises if the table can't take such a write."""
        element = self._element if adds else _REPLACE
        if element is None:
            raise TypeError(f"add needs little-endian integers or floats, not {self.dtype}")
        self._require_whole_rows()
        return element

    def _require_whole_rows(self) -> None:
        if not self._refuses_writes:
            return
        remedy = (
            "make it with `store`, or give `create` or `put` the rows' size"
            if self._row_bytes <= BLOCK_SIZE
            else f"use rows of at most {BLOCK_SIZE} bytes"
        )
        raise ValueError(
            f"region '{self.region.name}' has rows of {self._row_bytes} bytes that span blocks, so "
            f"one could be read or left half written: {remedy}, or open it with torn_rows=True"
        )

    def hint(self, ids: Union[ArrayLike, slice]) -> None:
        """Says that these rows will be read soon, in this order.

        It only copies the ids, and a thread of the library's fetches the rows, a little ahead of
        the reads. Any of the job's processes can read them. Hints may be dropped: a read that
        catches up with them drops the earlier ones that still wait.
        """
        self._hint(ids)

    def pin(self) -> None:
        """Keeps the table in the job's cache, within `local_bytes`. Raises if it can't fit.

        Of a region with several tables, as a stored graph is, those after it are left out.

        It serves all the job's processes, until every handle that made it is unpinned or closed.
        Pins may take 15/16 of `local_bytes` together. A written block is fetched again at its next
        read, and so are all blocks after the agent's restart. Pin a table again to keep what it has
        grown by.
        """
        if self._layout.grows:
            return self.region.pin()
        self.region._pin_up_to(self._layout.size_bytes)

    def unpin(self) -> None:
        """Lets the cache drop the table's rows again."""
        self.region.unpin()

    def _hint_slowly(self, ids: Union[ArrayLike, slice]) -> None:
        self.region._handle
        self._hint(self._converted(ids))

    def _range(self, ids: slice) -> range:
        known = self._rows
        is_settled = ids.indices(known) == ids.indices(1 << 62)  # Whatever has been appended.
        return range(*ids.indices(known if is_settled else len(self)))

    def _read_range(self, rows: range) -> NDArray[Any]:
        """If it can, as one range of bytes, with no array of row numbers."""
        if rows.step != 1:
            return self[np.arange(rows.start, rows.stop, rows.step)]
        out: NDArray[Any] = np.empty((len(rows), *self._row_shape), self.dtype)
        if out.nbytes > 0:
            start = np.array(rows.start * self._row_bytes + self._offset)
            self.region._gather_into(start, out.nbytes, out)
            self._confirm(rows.stop)
        return out

    def _converted(self, ids: Union[ArrayLike, slice]) -> NDArray[np.int64]:
        """Leaves the check of a new array, such as a tensor's, to the base class, which is faster.

        If that refuses it, it comes back here and needs no converting.
        """
        if not isinstance(ids, (slice, tuple)) and (given := np.asarray(ids)).dtype.kind in "iu":
            rows = np.asarray(as_integers(given), order="C")
            if rows is not ids:
                return rows
        return self._row_numbers(ids)

    def _row_numbers(self, ids: Union[ArrayLike, slice]) -> NDArray[np.int64]:
        """Within the table, and in the form that the base class never refuses."""
        if isinstance(ids, tuple):
            return self._row_numbers(whole_rows(ids, self.ndim))
        if isinstance(ids, slice):
            chosen = self._range(ids)
            return np.arange(chosen.start, chosen.stop, chosen.step, dtype=np.int64)
        given = np.asarray(ids)
        if given.dtype == bool and given.ndim > 0:
            if given.shape != (self._rows,) and given.shape != (len(self),):
                raise IndexError(f"a mask of shape {given.shape} doesn't fit {self._rows} rows")
            return np.flatnonzero(given)
        rows, length = as_integers(given), self._rows
        if rows.size > 0 and not 0 <= rows.min() <= rows.max() < length:
            length = len(self)
            for row in rows[(rows < -length) | (rows >= length)][:1]:
                raise IndexError(f"row {row} is outside a table of {length} rows")
        return np.asarray(rows % max(length, 1), order="C")


Lookups = Iterable[tuple[Table, Union[ArrayLike, slice]]]
Updates = Iterable[tuple["Table", Union[ArrayLike, slice], ArrayLike]]


def is_writable_table(rows: object) -> bool:
    return isinstance(rows, Table) and not rows.region._is_frozen


def _is_slice(ids: object) -> bool:
    return isinstance(ids[0] if isinstance(ids, tuple) else ids, slice)


def gather(
    lookups: Lookups,
    reading: Optional[Place] = None,
    ends: Optional[list[int]] = None,
    will_change: bool = False,
) -> list[NDArray[Any]]:
    """Given the place for an ff_reading, it only starts to fill the arrays."""
    pairs = tuple(lookups)
    rows = Rows._gather(pairs, reading, ends, will_change)
    if rows is not None:
        return rows if reading else [each if each.ndim else each[()] for each in rows]
    _handles_of(pairs)
    if ends:
        ends.clear()
    numbered = [(table, table._row_numbers(ids)) for table, ids in pairs]
    rows = gather(numbered, reading, ends, will_change)
    return [read_only(each) if _is_slice(ids) else each for each, (_, ids) in zip(rows, pairs)]


def gather_async(lookups: Lookups, result: Callable[[list[NDArray[Any]]], Any]) -> "Future[Any]":
    # It brings in `logging`, whose fork hooks can swallow Ctrl-C.
    from fairfetch._core.reading import Reading

    pairs = tuple(lookups)
    ends: list[int] = []

    def finish(arrays: list[NDArray[Any]]) -> Any:
        for table, end in zip(tables, ends):
            table._confirm(end)
        return result(arrays)

    handles, tables = _handles_of(pairs), [table for table, _ in pairs]
    return Reading(handles, lambda place: gather(pairs, place, ends), finish)


def update(updates: Updates, adds: bool) -> None:
    """All are checked before any is written."""
    given = list(updates)
    _handles_of([(table, ids) for table, ids, _ in given])
    parts = [(table, ids, rows, table._element_to_write(adds)) for table, ids, rows in given]
    if Rows._update(*parts):
        return
    for place, (table, ids, rows, element) in enumerate(parts):
        numbers = table._row_numbers(ids)
        values = as_rows(rows, table.dtype, (*numbers.shape, *table._row_shape), adds)
        table._require_whole_rows()  # It may have grown.
        parts[place] = table, numbers, values, element
    if not Rows._update(*parts):
        raise ValueError("a table's region was closed meanwhile")


def _handles_of(lookups: Lookups) -> list[object]:
    """Raises unless they are all open tables."""
    for table, _ in lookups:
        if not isinstance(table, Table):
            raise TypeError(f"each part must begin with a Table, not {type(table).__name__}")
    return [table.region._handle for table, _ in lookups]
