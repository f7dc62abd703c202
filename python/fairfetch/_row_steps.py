"""Takes steps on the rows of any number of tables, in a fixed number of round trips for a job."""

import ctypes
from typing import Any, Iterable, NamedTuple, Optional, TypeVar

import numpy as np
from numpy.typing import NDArray

from ._abi import Error, Status, check, lib
from ._kernels import Ids, Rows
from ._step_abi import CStep, Terms, kernels, real_of
from ._tensors import as_array, as_tensor, dtype_of
from .table import Table, gather, update

_Part = TypeVar("_Part", bound=tuple[Any, ...])


class Step(NamedTuple):
    table: Rows  # An array's rows are each contiguous.
    ids: Ids  # Distinct, and within the table.
    gradient: NDArray[Any]
    terms: Terms
    state: Optional[Rows] = None  # An optimizer's.
    # In its place, Adagrad's sums in a table that lies elsewhere. The gradient is then used up.
    sums: Optional[Table] = None

    def for_c(self) -> CStep:
        gradient = np.asarray(self.gradient, real_of(self.table))
        if gradient.shape != (len(self.ids), self.table.shape[1]):
            raise ValueError(f"a gradient of {gradient.shape} doesn't fit {named(self.table)}")
        return CStep(self.table, self.terms, self.state).of(self.ids, gradient)


def named(table: Rows) -> str:
    return f"an array of {list(table.shape)}" if isinstance(table, np.ndarray) else repr(table)


def has_whole_rows(table: Table) -> bool:
    """Whether each lies in one block, so that a server can step it."""
    return not table._layout.spans_blocks(table.region.first_block_bytes, table.region.block_bytes)


def by_job(parts: Iterable[_Part]) -> list[list[_Part]]:
    """Each begins with a table. One call takes the tables of one job."""
    groups: dict[int, list[_Part]] = {}
    for part in parts:
        groups.setdefault(id(part[0].region._handle.owner), []).append(part)
    return list(groups.values())


def not_finite(*tables: Rows) -> str:
    names = " or ".join(map(named, tables))
    return f"the gradient of {names} isn't finite, so no table has taken a step"


def why_not_to_take(steps: Iterable[Step]) -> Optional[str]:
    """One bad step would spoil rows that others share."""
    for each in steps:
        if not kernels.has_finite_gradient(ctypes.byref(each.for_c())):
            return not_finite(each.table)
    return None


def _require_finite(steps: list[Step]) -> None:
    if reason := why_not_to_take(steps):
        raise RuntimeError(reason) from None


def take(steps: list[Step]) -> None:
    """Returns once all are stored."""
    in_memory, at_servers, by_adding = [], [], []
    for each in steps:
        each.terms.check()
        if not isinstance(each.table, Table):
            in_memory.append((each.table, each))
        elif each.sums is None and has_whole_rows(each.table) and each.gradient.size > 0:
            at_servers.append(each)
        else:
            by_adding.append(each)
            for table in each.table, each.sums:
                if table is not None:
                    table._require_whole_rows()
    calls = by_job(at_servers)
    if in_memory or by_adding or len(calls) > 1:  # One call checks by itself.
        _require_finite(steps)
    for array, each in in_memory:
        _take_in_memory(array, each)
    for together in calls:
        _take_at_servers(together)
    _take_by_adding(by_adding)


def _take_in_memory(array: NDArray[Any], step: Step) -> None:
    state = np.asarray(np.empty((len(array), 0)) if step.state is None else step.state)
    places = array.ctypes.data, array.strides[0], state.ctypes.data
    kernels.step_in_memory(ctypes.byref(step.for_c()), *places)


def _take_at_servers(steps: list[Step]) -> None:
    described = [each.for_c() for each in steps]
    try:
        check(lib.ff_step_rows(b"".join(map(bytes, described)), len(steps)))
    except Error as error:
        if error.status == Status.INVALID:
            _require_finite(steps)
        raise


def _take_by_adding(steps: list[Step]) -> None:
    """One write, after one read of the sums. Others' steps may come between the two."""
    so_far = {}
    reads = [(each.sums, each.ids, at) for at, each in enumerate(steps) if each.sums is not None]
    for group in by_job(reads):
        found = gather((sums, ids) for sums, ids, _ in group)
        so_far.update({at: sums for (_, _, at), sums in zip(group, found)})
    adds: list[tuple[Any, Ids, NDArray[Any]]] = []
    for at, each in enumerate(steps):
        if each.sums is None:
            each = each._replace(gradient=each.gradient.copy())
        step, squares = each.for_c(), np.asarray(so_far.get(at, ()), real_of(each.table))
        kernels.changes_of_steps(ctypes.byref(step), squares.ctypes.data)
        if each.sums is not None:
            adds.append((each.sums, each.ids, squares))
        adds.append((each.table, each.ids, as_array(as_tensor(step.data).to(dtype_of(each.table)))))
    for together in by_job(adds):
        update(together, adds=True)
