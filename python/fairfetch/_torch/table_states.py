"""The entries that stand for one table in a module's state_dict, and how they are loaded."""

import functools
from typing import Any, Callable, Iterable, Mapping, Optional

import numpy as np
import torch

from fairfetch._interop.tensors import as_array, as_tensor, dtype_of
from fairfetch._tables.kernels import Rows
from fairfetch._tables.keyed_items import are_keys_for, has_items, restore_items, saved_items
from fairfetch._tables.numpy_index import read_only
from fairfetch._tables.snapshots import one_step
from fairfetch._tables.state import open_for_writes, present_shape, restore_rows
from fairfetch._torch.keyed_state import clear_other_states
from fairfetch._torch.state_tensors import (
    OWN_COPY, Source, home_of, is_copy_of, is_state_of, note_change, state_copy, state_tensor,
)
from fairfetch.keyed import KeyedTable
from fairfetch.table import Table

Load = Callable[[], None]  # It raises ValueError if the table is sealed, and has other rows.


def described(table: Rows) -> str:
    return repr(table) if isinstance(table, Table) else f"<array: {table.dtype}{list(table.shape)}>"


def names_in_state(key: str, table: Rows) -> list[str]:
    """All but the third are needed: release 0.8 saved no seed."""
    return [key, f"{key}_keys", f"{key}_seed"] if isinstance(table, KeyedTable) else [key]


def _seed_of(table: KeyedTable) -> list[int]:
    """All that decides the ids' initial values: the bits of its seed and of its scale."""
    bits = [table.seed, np.float32(table.scale).view(np.uint32)] if table.scale else [0, 0]
    return list(map(int, np.array(bits, np.uint64).view(np.int64)))


def state_tensors(table: Rows) -> list[torch.Tensor]:
    """A keyed table's are copies, and refuse a change that would not reach it."""
    if isinstance(table, KeyedTable):
        keys, rows = saved_items(table)
        others = keys, np.array(_seed_of(table), np.int64)
        return [state_copy(rows, home_of(table)), *(as_tensor(read_only(x)) for x in others)]
    return [state_tensor(Source.of(table)) if isinstance(table, Table) else as_tensor(table)]


def planned_load(table: Rows, key: str, state: Mapping[str, Any]) -> Optional[Load]:
    """None if the table is to stay as it is. Raises ValueError if the state doesn't fit it."""
    saved = state[key]
    if isinstance(table, KeyedTable):
        return _planned_keyed_load(table, saved, state[f"{key}_keys"], state.get(f"{key}_seed"))
    if f"{key}_keys" in state:
        raise ValueError(f"it has rows under keys, and {described(table)} has none")
    if tuple(saved.shape) != present_shape(table):
        raise ValueError(f"its shape {list(saved.shape)} doesn't fit {described(table)}")
    if isinstance(table, Table) and is_state_of(Source.of(table), saved):
        return None

    def load() -> None:
        note_change([table])
        restore_rows(table, len(saved), lambda part: as_array(saved[part].to(dtype_of(table))))

    return load


def _planned_keyed_load(
    table: KeyedTable, saved: torch.Tensor, saved_keys: torch.Tensor, seed: Optional[torch.Tensor]
) -> Optional[Load]:
    def rows_of(part: slice) -> Any:
        return as_array(saved[part].float())

    def load() -> None:
        restore_items(table, keys, rows_of)
        clear_other_states(table, keys)

    if not are_keys_for(keys := as_array(saved_keys), tuple(saved.shape), table.dim):
        raise ValueError(f"{table!r} needs a row for each of some distinct int64 keys")
    if seed is not None and seed.tolist() != _seed_of(table):
        raise ValueError(
            f"{table!r} has another `seed` or `scale` than the saved table, so the ids that have "
            "no row would read differently"
        )
    if not is_copy_of(home_of(table), saved):
        return load
    if not has_items(table, keys, rows_of):
        raise ValueError(f"{table!r} {OWN_COPY}")
    return None


def load_in_one_step(tables_in: Callable[[torch.nn.Module], Iterable[Rows]]) -> None:
    """A snapshot then has all the tables of a model from before its load, or all from after."""
    original = torch.nn.Module.load_state_dict

    @functools.wraps(original)
    def load_state_dict(self: torch.nn.Module, *arguments: Any, **keywords: Any) -> Any:
        with one_step(open_for_writes(tables_in(self))):
            return original(self, *arguments, **keywords)

    torch.nn.Module.load_state_dict = load_state_dict
