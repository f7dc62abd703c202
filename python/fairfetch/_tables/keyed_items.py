"""Moves a keyed table's rows to and from a checkpoint, where they lie in their keys' order."""

from typing import Any, Callable

import numpy as np
from numpy.typing import NDArray

from fairfetch._core.abi import check, lib
from fairfetch._tables.kernels import Ids
from fairfetch._tables.state import RowsOf, SavedTable, gathered, sealed_or_job
from fairfetch.keyed import KeyedTable, blank_table
from fairfetch.region import Region


def saved_items(table: KeyedTable) -> tuple[Ids, NDArray[Any]]:
    keys = table.keys()
    pieces = (table[keys[part]] for part in table._parts(keys))
    return keys, gathered(pieces, table.dtype, (len(keys), table.dim))


def are_keys_for(keys: NDArray[Any], rows_shape: tuple[int, ...], columns: int) -> bool:
    is_list = keys.dtype == np.int64 and keys.ndim == 1
    return is_list and rows_shape == (len(keys), columns) and len(np.unique(keys)) == len(keys)


def has_items(table: KeyedTable, keys: Ids, rows_of: RowsOf) -> bool:
    """Whether it has those, and no others."""
    if not np.array_equal(table.keys(), np.sort(keys)):
        return False
    return all(table[keys[x]].tobytes() == rows_of(x).tobytes() for x in table._parts(keys))


def restore_items(table: KeyedTable, keys: Ids, rows_of: RowsOf) -> None:
    """The table then has no other keys. Raises ValueError if a sealed one differs."""
    keys = np.array(keys)
    if table.region._is_frozen:
        if not has_items(table, keys, rows_of):
            raise ValueError(f"{table!r} is sealed, and has other rows")
        return
    for part in table._parts(keys):
        table[keys[part]] = rows_of(part)
    check(lib.ff_forget_other_keys(table.region._handle, keys.ctypes.data, len(keys)))


class SavedKeyedTable(SavedTable):
    def __reduce__(self) -> tuple[Any, ...]:
        table = self._table
        assert isinstance(table, KeyedTable)
        described = table.region.name, table.dim, table.scale, table.seed
        items = map(self.packed, saved_items(table))
        return _load, (self._handles(), described, self._unpacked, *items)


def _load(
    handles: Any, described: Any, unpacked: Callable[[Any], Any], keys: Any, rows: Any
) -> Region:
    if isinstance(found := sealed_or_job(*handles), Region):
        return found
    table = blank_table(found, *described)
    restore_items(table, unpacked(keys), unpacked(rows).__getitem__)
    return table.region
