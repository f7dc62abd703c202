"""Moves a keyed table's rows to and from a checkpoint, where they lie in their keys' order."""

from typing import Any, Callable

import numpy as np
from numpy.typing import NDArray

from ._state import SavedTable, gathered, sealed_or_job
from .keyed import KeyedTable, Keys, blank_table
from .region import Region


def saved_items(table: KeyedTable) -> tuple[Keys, NDArray[Any]]:
    keys = table.keys()
    pieces = (table[keys[part]] for part in table._parts(keys))
    return keys, gathered(pieces, table.dtype, (len(keys), table.dim))


def keys_beyond(table: KeyedTable, saved: Keys) -> list[Keys]:
    """In parts. They have been made since a checkpoint, so loading it sets them back."""
    keys = np.setdiff1d(table.keys(), saved)
    return [keys[part] for part in table._parts(keys)]


def restore_items(table: KeyedTable, keys: Keys, rows: NDArray[Any]) -> None:
    """Raises ValueError if they don't fit, or if a sealed table has others."""
    if keys.dtype != np.int64 or keys.ndim != 1 or rows.shape != (len(keys), table.dim):
        raise ValueError(
            f"{list(rows.shape)} under {keys.dtype}{list(keys.shape)} doesn't fit {table!r}"
        )
    newer = keys_beyond(table, keys)
    if table.region._is_frozen:
        pairs = ((table[keys[part]], rows[part]) for part in table._parts(keys))
        if newer or any(own.tobytes() != saved.tobytes() for own, saved in pairs):
            raise ValueError(f"{table!r} is sealed, and has other rows")
        return
    for part in table._parts(keys):
        table[keys[part]] = rows[part]
    if newer:
        initial = blank_table(table.region._job, "initial", table.dim, table.scale, table.seed)
        for some in newer:
            table[some] = initial[some]


class SavedKeyedTable(SavedTable):
    def __reduce__(self) -> tuple[Any, ...]:
        table = self._table
        assert isinstance(table, KeyedTable)
        described = table.region.name, table.dim, table.scale, table.seed
        items = map(self._packed, saved_items(table))
        return _load, (self._handles(), described, self._unpacked, *items)


def _load(
    handles: Any, described: Any, unpacked: Callable[[Any], Any], keys: Any, rows: Any
) -> Region:
    if isinstance(found := sealed_or_job(*handles), Region):
        return found
    table = blank_table(found, *described)
    restore_items(table, unpacked(keys), unpacked(rows))
    return table.region
