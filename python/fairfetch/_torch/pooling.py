"""Looks bags of ids up in many tables with one compiled call, and sums their rows' gradients."""

import dataclasses
import weakref
from typing import Any, Callable, Iterable, NamedTuple, Optional, Sequence

import numpy as np
import torch
from torch.autograd.graph import saved_tensors_hooks
from torch.nn import functional

from fairfetch._core.abi import NUMPY_API, check
from fairfetch._interop.compiling import outside_graphs
from fairfetch._interop.tensors import as_array, dtype_of, unguarded_tensor
from fairfetch._tables.bag_gradients import BagGradients, native as _bags
from fairfetch._tables.kernels import Ids, Rows, number_ids
from fairfetch._torch.bag_inputs import (
    Bags, checked_bags, device_of, ids_of, ids_within, on_host, unchecked_arrays, unchecked_ids
)
from fairfetch._torch.learning import Learn, Part, can_learn, is_sealed
from fairfetch._torch.steps import Numbers
from fairfetch.keyed import KeyedTable
from fairfetch.table import Table

_POOLINGS = {None: 0, "sum": 1, "mean": 2}  # As in bags.h.
_ELEMENTS = {torch.float16: 9, torch.bfloat16: 10, torch.float32: 11, torch.float64: 12}
_MOST_LOCAL_ROWS = 1 << 32
_NOTHING = torch.from_numpy(np.empty(0))

Learning = Optional[tuple[torch.Tensor, Learn]]  # A module's switch, and where gradients go.


class Pooling(NamedTuple):
    mode: str
    has_last_offset: bool
    padding: Optional[int]


def checked_table(table: Any) -> Rows:
    """An array stays in its memory, so that the caller sees what it learns."""
    if not isinstance(table, (Table, np.ndarray)):
        raise TypeError(
            f"a table must be a Table or an ndarray, not {type(table).__name__}: make one with "
            "job.store or job.empty, or open one with job.table(name)"
        )
    if len(table.shape) != 2:
        raise ValueError(f"an embedding's table has two axes, not {len(table.shape)}")
    if isinstance(table, Table):
        return table
    if not table[:1].flags.c_contiguous or len(table) >= _MOST_LOCAL_ROWS:
        raise ValueError("an array must have fewer than 2**32 rows, each of them contiguous")
    return np.asarray(table)


def _wide(dtype: torch.dtype) -> torch.dtype:
    """For sums, which lose too much in 16 bits."""
    return torch.float32 if dtype in (torch.float16, torch.bfloat16) else dtype


@dataclasses.dataclass
class _Lookup:
    """What a backward pass needs of a forward one."""

    pooler: "Pooler"
    learn: Learn
    padding: Optional[int]  # If it is among the ids.
    kept: list[tuple[Ids, object]]  # Each table's distinct ids, and its bags.

    def parts(self, gradients: Sequence[Any]) -> list[Part]:
        if len(gradients) != len(self.kept):  # The results were joined.
            gradients = gradients[0].split([table.shape[1] for table in self.pooler.tables], 1)
        return [
            (place, *self._of_rows(place, gradient.to_dense()))
            for place, gradient in enumerate(gradients)
            if gradient is not None and self.pooler.can_learn(place)
        ]

    def _of_rows(self, place: int, gradient: torch.Tensor) -> tuple[Ids, Numbers]:
        ids, bags = self.kept[place]
        of_bags = as_array(gradient.to(_wide(self.pooler.dtypes[place])))
        if of_bags.strides[1] != of_bags.itemsize:
            of_bags = np.ascontiguousarray(of_bags)
        gradients = BagGradients(bags, len(ids), of_bags)
        if isinstance(self.pooler.tables[place], Table) and (kept := gradients.kept()):
            return ids, kept
        of_rows = gradients.of_rows
        if self.padding is not None and not (learns := ids != self.padding).all():
            ids, of_rows = ids[learns], of_rows[learns]
        return ids, torch.from_numpy(of_rows)


class _Learned(torch.autograd.Function):  # type: ignore[misc]
    """Makes results depend on a switch, so that they get a gradient when a parameter would."""

    @staticmethod
    def forward(
        context: Any, switch: torch.Tensor, lookup: _Lookup, results: Iterable[torch.Tensor]
    ) -> tuple[torch.Tensor, ...]:
        context.set_materialize_grads(False)
        context.lookup = weakref.ref(lookup)
        context.save_for_backward(_NOTHING)
        return tuple(results)

    @staticmethod
    @outside_graphs
    def backward(context: Any, *gradients: Optional[torch.Tensor]) -> tuple[Any, ...]:
        context.saved_tensors  # It raises if an earlier pass has freed them.
        lookup: _Lookup = context.lookup()
        if any(each is not None for each in gradients) and lookup.learn.is_wanted(context):
            return lookup.learn.gradient(context, lookup.parts(gradients)), None, None
        return lookup.learn.no_gradient(), None, None


def _source(table: Rows, learns: bool, sums: bool) -> tuple[Any, ...]:
    """The table, its job, its element, its rows' width and bytes, the result's dtype, `learns`."""
    job = table.region._handle.owner if isinstance(table, Table) else None
    element, width = _ELEMENTS.get(dtype_of(table), _ELEMENTS[torch.float32]), table.shape[1]
    wide = np.dtype(np.float64 if dtype_of(table) == torch.float64 else np.float32)
    row_bytes = width * table.dtype.itemsize
    return table, job, element, width, row_bytes, wide if sums else table.dtype, learns


class Pooler:
    """Some tables, as the compiled call takes them. Each method has one input for each table."""

    def __init__(
        self,
        tables: Sequence[Rows],
        sealed: Iterable[int] = (),
        frozen: Optional[Iterable[int]] = None,
    ) -> None:
        self.tables = tuple(map(checked_table, tables))
        # Their places. From a checkpoint, a sealed table may load as a copy that can be written.
        kinds = (each.region.kind if isinstance(each, Table) else None for each in self.tables)
        self._sealed = {*sealed, *(place for place, kind in enumerate(kinds) if kind == "sealed")}
        # Pickles up to release 0.4 name none, and their optimizers left out all that can't learn.
        self.frozen = frozenset(self.sealed_places() if frozen is None else frozen)
        self.dtypes = [dtype_of(table) for table in self.tables]
        pairs = [(table, self.can_learn(place)) for place, table in enumerate(self.tables)]
        self._to_copy = tuple(_source(*each, sums=False) for each in pairs)
        self._to_sum = tuple(_source(*each, sums=True) for each in pairs)
        are_native = all(table.dtype.isnative for table in self.tables)
        self._can_sum = are_native and set(self.dtypes) <= set(_ELEMENTS)
        self._can_join = len(set(self.dtypes)) == 1
        self._narrows = any(_wide(dtype) != dtype for dtype in self.dtypes)

    def __reduce__(self) -> tuple[Any, ...]:
        return Pooler, (self.tables, self._sealed, self.frozen)

    def can_learn(self, place: int) -> bool:
        is_left_out = place in self._sealed or place in self.frozen
        return not is_left_out and can_learn(self.tables[place])

    def sealed_places(self) -> list[int]:
        """Of the tables of floats that can't be written."""
        return [
            place
            for place, table in enumerate(self.tables)
            if (place in self._sealed or is_sealed(table)) and dtype_of(table).is_floating_point
        ]

    def with_frozen(self, places: Iterable[int]) -> "Pooler":
        return Pooler(self.tables, self._sealed, places)

    def hint(self, inputs: Sequence[Any], wanted: Sequence[bool]) -> None:
        chosen = [each for each in zip(wanted, self._to_copy, inputs) if each[0]]
        sources = tuple(source for _, source, _ in chosen)
        ids = [unchecked_ids(source[0], ids_of(given)) for _, source, given in chosen]
        try:
            _bags.hint(NUMPY_API, check, sources, ids, _POOLINGS[None], -1)
        except IndexError:
            for source, each in zip(sources, ids):
                ids_within(source[0], each)  # It finds the rows that the table has gained.
            _bags.hint(NUMPY_API, check, sources, ids, _POOLINGS[None], -1)

    def rows(
        self, inputs: Sequence[Any], padding: Optional[int], learning: Learning
    ) -> list[torch.Tensor]:
        """A row for each id, in the shape of the ids. The padding's row doesn't learn."""
        ids = [unchecked_ids(table, on_host(each)) for table, each in zip(self.tables, inputs)]
        if padding is not None and isinstance(self.tables[0], KeyedTable):
            if not (others := ids[0] != padding).all() and padding not in self.tables[0]:
                return [self._among_zeros(ids[0], others, learning).to(device_of(inputs[0]))]
        found = self._call(self._to_copy, ids, None, None, learning, False)
        while found is None:
            for table, each in zip(self._open_tables(), ids):
                ids_within(table, each)
            found = self._call(self._to_copy, ids, None, None, learning, False)
        results = self._tracked(found, unguarded_tensor, learning, padding)
        return [
            rows.view(*each.shape, rows.shape[1]).to(device_of(given))
            for rows, each, given in zip(results, ids, inputs)
        ]

    def _among_zeros(self, ids: Ids, wanted: Any, learning: Learning) -> torch.Tensor:
        """A padding id that has no row gets none. It is zeros, as a new one of PyTorch's is."""
        (rows,) = self.rows([ids[wanted]], None, learning)
        places = torch.from_numpy(np.flatnonzero(wanted))
        whole = rows.new_zeros(ids.size, rows.shape[1]).index_copy(0, places, rows)
        return whole.view(*ids.shape, rows.shape[1])

    def pool(
        self, inputs: Sequence[Any], how: Pooling, learning: Learning, joins: bool = False
    ) -> list[torch.Tensor]:
        """With `joins`, the list has one tensor, in which the results stand side by side."""
        if joins and not self._can_join:
            return [torch.cat(self.pool(inputs, how, learning), 1)]
        mode, has_last_offset, padding = how
        if self._can_sum and mode in _POOLINGS:
            try:
                arrays = [unchecked_arrays(each, mode, has_last_offset) for each in inputs]
            except (AttributeError, RuntimeError, TypeError, ValueError):
                arrays = []
            if found := self._call(self._to_sum, arrays, mode, padding, learning, joins):
                return self._sums(found, learning)
        return self._pool_checked(inputs, how, learning, joins)

    def _pool_checked(
        self, inputs: Sequence[Any], how: Pooling, learning: Learning, joins: bool
    ) -> list[torch.Tensor]:
        mode, has_last_offset, padding = how
        pairs = zip(self._open_tables(), inputs)
        bags = [checked_bags(given, table, mode, has_last_offset) for table, given in pairs]
        weights_learn = torch.is_grad_enabled() and any(
            each.weights is not None and each.weights.requires_grad for each in bags
        )
        if weights_learn or not self._can_sum or mode not in _POOLINGS:
            results = self._pool_in_pytorch(bags, how, learning)
            return [torch.cat(results, 1)] if joins else results
        arrays = [each.as_arrays() for each in bags]
        found = self._call(self._to_sum, arrays, mode, padding, learning, joins)
        if found is None:  # Another thread has closed a table, or changed the ids.
            return self._pool_checked(inputs, how, learning, joins)
        return [sums.to(each.device) for sums, each in zip(self._sums(found, learning), bags)]

    def _pool_in_pytorch(self, bags: list[Bags], how: Pooling, learning: Learning) -> list[Any]:
        """Chiefly for gradients that depend on the rows: those of a maximum, and of weights."""
        numbered = [number_ids(each.ids) for each in bags]
        found = self.rows([distinct for distinct, _ in numbered], how.padding, learning)
        results = []
        for each, (distinct, places), rows in zip(bags, numbered, found):
            wide, padding = _wide(rows.dtype), np.flatnonzero(distinct == how.padding).tolist()
            pooled = functional.embedding_bag(
                torch.from_numpy(places).to(each.device),
                rows.to(each.device, wide),
                None if each.offsets is None else torch.from_numpy(each.offsets).to(each.device),
                mode=how.mode,
                per_sample_weights=None if each.weights is None else each.weights.to(wide),
                include_last_offset=each.has_last_offset,
                padding_idx=padding[0] if padding else None,
            )
            results.append(pooled.to(rows.dtype))
        return results

    def _open_tables(self) -> tuple[Rows, ...]:
        for table in self.tables:
            if isinstance(table, Table):
                table.region._handle  # Raises if it is closed.
        return self.tables

    @staticmethod
    def _call(
        sources: tuple[Any, ...],
        arrays: list[Any],
        mode: Optional[str],
        padding: Optional[int],
        learning: Learning,
        joins: bool,
    ) -> Optional[list[Any]]:
        """The results and then, if they learn, each table's distinct ids and its bags.

        None if the inputs must be checked, which also finds the rows that a table has gained.
        """
        how = _POOLINGS[mode], -1 if padding is None else padding, learning is not None, joins
        keeps_order = torch.are_deterministic_algorithms_enabled()
        try:
            found: Optional[list[Any]] = _bags.pool(
                NUMPY_API, check, sources, arrays, *how, keeps_order
            )
        except IndexError:
            return None
        return found

    def _sums(self, found: list[Any], learning: Learning) -> list[torch.Tensor]:
        sums = self._tracked(found, torch.from_numpy, learning, None)
        return list(map(torch.Tensor.to, sums, self.dtypes)) if self._narrows else sums

    def _tracked(
        self,
        found: list[Any],
        as_tensor: Callable[[Any], torch.Tensor],
        learning: Learning,
        padding: Optional[int],
    ) -> list[torch.Tensor]:
        if learning is None:
            return list(map(as_tensor, found))
        (switch, learn), count = learning, len(found) - 2 * len(self.tables)
        lookup = _Lookup(self, learn, padding, list(zip(found[count::2], found[count + 1::2])))
        # PyTorch keeps the lookup in a saved tensor's place, and so frees it when it would that.
        with saved_tensors_hooks(lambda _: lookup, lambda _: _NOTHING):
            return list(_Learned.apply(switch, lookup, map(as_tensor, found[:count])))
