"""Takes steps on the rows of any number of tables, in a fixed number of round trips for a job."""

import ctypes
import functools
import math
from typing import Any, Callable, Iterable, NamedTuple, Optional, TypeVar, Union

import numpy as np
from numpy.typing import NDArray

from fairfetch._core.abi import Error, Status, check, lib
from fairfetch._tables.bag_gradients import BagGradients, CBags
from fairfetch._tables.kernels import Ids, Rows
from fairfetch._tables.snapshots import one_step
from fairfetch._tables.step_abi import CStep, Method, Terms, kernels, real_of
from fairfetch.table import Table, gather, update

_Part = TypeVar("_Part", bound=tuple[Any, ...])
Write = Callable[[], None]
_OF_SOME_BLOCKS = Status.FULL, Status.DATA_LOST, Status.CORRUPT  # The others have been written.


class Step(NamedTuple):
    table: Rows  # An array's rows are each contiguous.
    ids: Ids  # Distinct, and within the table.
    numbers: Union[NDArray[Any], BagGradients]
    terms: Terms
    state: Optional[Rows] = None  # An optimizer's.
    # In its place, Adagrad's sums in a table that lies elsewhere. The gradient is then used up.
    sums: Optional[Table] = None

    @property
    def gradient(self) -> NDArray[Any]:
        """A vector for each id."""
        return self.numbers.of_rows if isinstance(self.numbers, BagGradients) else self.numbers

    def with_bags_for_c(self) -> tuple[CStep, CBags]:
        if not isinstance(bags := self.numbers, BagGradients):
            return self.for_c(), CBags()
        if (bags.row_count, bags.of_bags.shape[1], bags.of_bags.dtype) != (
            len(self.ids), self.table.shape[1], real_of(self.table)
        ):
            return self.for_c(), CBags()  # That converts it, or says what is wrong.
        return CStep(self.table, self.terms, self.state).of(self.ids, bags.of_bags), bags.for_c()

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


def require_finite(steps: list[Step]) -> None:
    if reason := why_not_to_take(steps):
        raise RuntimeError(reason) from None


def in_doubt(reason: object) -> Error:
    return Error(Status.WRITE_UNKNOWN, f"a part of the step may have been taken: {reason}")


def write_as_one(tables: Iterable[Optional[Rows]], writes: list[Write]) -> None:
    """Encloses all the writes of a step, so that no snapshot comes between them.

    Only the first may say that nothing was written.
    """
    far = (each for each in tables if isinstance(each, Table))
    with one_step(far if len(writes) > 1 else ()):
        for done, write in enumerate(writes):
            try:
                write()
            except Exception as error:
                if done or (isinstance(error, Error) and error.status in _OF_SOME_BLOCKS):
                    raise in_doubt(error) from error
                raise


def tables_of(steps: Iterable[Step]) -> list[Optional[Rows]]:
    return [table for each in steps for table in (each.table, each.sums)]


def _has_numbers(step: Step) -> bool:
    return len(step.ids) > 0 and step.table.shape[1] > 0


def take(steps: list[Step]) -> None:
    """Returns once all are stored."""
    in_memory, at_servers, by_adding = [], [], []
    for each in steps:
        each.terms.check()
        if not isinstance(each.table, Table):
            in_memory.append((each.table, each))
        elif each.sums is None and has_whole_rows(each.table) and _has_numbers(each):
            at_servers.append(each)
        else:
            by_adding.append(each)
            for table in each.table, each.sums:
                if table is not None:
                    table._require_whole_rows()
    for each in at_servers + by_adding:
        if isinstance(each.table, Table):
            each.table._require_rows_to_write(int(each.ids.max(initial=-1)) + 1)
    calls = by_job(at_servers)
    if in_memory or by_adding or len(calls) > 1:  # One call checks by itself.
        require_finite(steps)
    writes: list[Write] = [functools.partial(_take_at_servers, each) for each in calls]
    writes += _adding(by_adding)
    writes += (functools.partial(_take_in_memory, *each) for each in in_memory)  # These can't fail.
    write_as_one(tables_of(steps), writes)


def _take_in_memory(array: NDArray[Any], step: Step) -> None:
    state = np.asarray(np.empty((len(array), 0)) if step.state is None else step.state)
    places = array.ctypes.data, array.strides[0], state.ctypes.data
    kernels.step_in_memory(ctypes.byref(step.for_c()), *places)


def _take_at_servers(steps: list[Step]) -> None:
    described = [each.with_bags_for_c() for each in steps]
    try:
        check(lib.ff_step_bags(*(b"".join(map(bytes, x)) for x in zip(*described)), len(steps)))
    except Error as error:
        if error.status == Status.INVALID:
            require_finite(steps)
        raise


def _adding(steps: list[Step]) -> list[Write]:
    """Reads the sums now, so others' steps may come between that and the writes."""
    so_far = {}
    reads = [(each.sums, each.ids, at) for at, each in enumerate(steps) if each.sums is not None]
    for group in by_job(reads):
        found = gather(((sums, ids) for sums, ids, _ in group), will_change=True)
        so_far.update({at: sums for (_, _, at), sums in zip(group, found)})
    adds: list[tuple[Any, Ids, NDArray[Any]]] = []
    narrow = []
    for at, each in enumerate(steps):
        if each.sums is None:
            each = each._replace(numbers=each.gradient.copy())
        step, squares = each.for_c(), np.asarray(so_far.get(at, ()), real_of(each.table))
        kernels.changes_of_steps(ctypes.byref(step), squares.ctypes.data)
        if each.sums is not None:
            adds.append((each.sums, each.ids, squares))
        if step.data.dtype == each.table.dtype:
            adds.append((each.table, each.ids, step.data))
        elif step.data.size > 0:
            narrow.append(_in_pieces(each.table, each.ids, step.data))
    writes: list[Write] = [functools.partial(update, each, adds=True) for each in by_job(adds)]
    return writes + [functools.partial(_take_at_servers, each) for each in by_job(narrow)]


def _in_pieces(table: Any, ids: Ids, changes: NDArray[Any]) -> Step:
    """An add would round the changes to 16 bits, and then the sums. A step rounds once.

    It takes rows that each lie in one block, so these are cut into equal pieces that do.
    """
    layout, region = table._layout, table.region
    ends = region.block_bytes, region.first_block_bytes - layout.offset
    count = 1 if has_whole_rows(table) else layout.row_bytes // math.gcd(layout.row_bytes, *ends)
    shape = layout.shape[0] * count, layout.shape[1] // count
    fixed = layout._replace(shape=shape, grows=False, may_be_lengthened=False)
    pieces = Table._laid_out(region, fixed)
    numbers = (ids[:, None] * count + np.arange(count)).ravel()
    return Step(pieces, numbers, -changes.reshape(-1, shape[1]), Terms(Method.SGD, 1.0))
