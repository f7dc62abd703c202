"""Turns the gradients of looked-up rows into steps of SGD or Adagrad on their tables."""

from typing import Any, Iterable, NamedTuple, Optional, TypeVar

import numpy as np
import torch
from numpy.typing import NDArray

from ._kernels import Ids, number_ids
from ._state import identity
from ._tensors import as_array, as_tensor, dtype_of
from .table import Table, gather, update

_ADAGRAD_EPSILON = 1e-10

_Part = TypeVar("_Part", bound=tuple[Any, ...])


class Rule(NamedTuple):
    """How a table learns."""

    table: Table
    adagrad: Optional[Table]
    lr: float

    @property
    def key(self) -> object:
        """The same in every module and process that trains this table in this way."""
        return identity(self.table), identity(self.adagrad), self.lr


class Gradient(NamedTuple):
    rule: Rule
    ids: Ids  # Distinct.
    values: torch.Tensor


def widened(values: torch.Tensor) -> torch.Tensor:
    """For sums, which lose too much in 16 bits."""
    return values.float() if values.dtype in (torch.float16, torch.bfloat16) else values


def dense(gradient: torch.Tensor) -> torch.Tensor:
    """A sparse backward pass and this take a quarter of a dense one's time."""
    if not gradient.is_sparse:
        return gradient
    values = widened(gradient._values())
    return values.new_zeros(gradient.shape).index_add_(0, gradient._indices()[0], values)


def _sum(gradients: list[Gradient]) -> Gradient:
    if len(gradients) == 1:
        return gradients[0]
    ids, places = number_ids(np.concatenate([each.ids for each in gradients]))
    values = torch.cat([widened(each.values) for each in gradients])
    sums = values.new_zeros(len(ids), values.shape[1])
    return Gradient(gradients[0].rule, ids, sums.index_add_(0, torch.from_numpy(places), values))


def summed(gradients: Iterable[Gradient]) -> list[Gradient]:
    """One for each rule."""
    by_rule: dict[object, list[Gradient]] = {}
    for each in gradients:
        by_rule.setdefault(each.rule.key, []).append(each)
    return list(map(_sum, by_rule.values()))


def why_not_to_step(gradients: list[Gradient]) -> Optional[str]:
    """A program has no chance to look at a table's gradient, and to skip a bad step."""
    for rule, _, values in gradients:
        if not values.sum().isfinite() and not values.isfinite().all():  # The first is quicker.
            return f"the gradient of {rule.table!r} isn't finite, so no table has taken a step"
    return None


def take_steps(gradients: Iterable[Gradient]) -> None:
    sums = summed(gradients)
    if reason := why_not_to_step(sums):
        raise RuntimeError(reason)
    for each in sums:
        for table in each.rule.table, each.rule.adagrad:
            if table is not None:
                table._require_whole_rows()
    while sums:
        sums = _step_together(sums)


def _by_job(parts: list[_Part]) -> Iterable[list[_Part]]:
    """Each begins with a table. One call takes the tables of one job."""
    groups: dict[int, list[_Part]] = {}
    for part in parts:
        groups.setdefault(id(part[0].region._handle.owner), []).append(part)
    return groups.values()


def _step_together(gradients: list[Gradient]) -> list[Gradient]:
    """One write for all the tables, after one read if any uses Adagrad.

    Gives those that must wait, because an earlier one adds to the same sums of squares.
    """
    adds, waiting = [], []
    by_squares: dict[object, tuple[Table, Gradient]] = {}
    for each in gradients:
        if each.rule.adagrad is None:
            adds.append(_descent(*each))
        elif identity(each.rule.adagrad) in by_squares:
            waiting.append(each)
        else:
            by_squares[identity(each.rule.adagrad)] = each.rule.adagrad, each
    for group in _by_job(list(by_squares.values())):
        so_far = gather((adagrad, each.ids) for adagrad, each in group)
        for (adagrad, (rule, ids, change)), sums in zip(group, so_far):
            squares = change.float().square()
            if adagrad.shape[1] == 1:
                squares = squares.mean(1, keepdim=True)
            roots = as_tensor(sums).add_(squares).sqrt_().add_(_ADAGRAD_EPSILON)
            adds += [(adagrad, ids, as_array(squares)), _descent(rule, ids, change / roots)]
    for together in _by_job(adds):
        update(together, adds=True)
    return waiting


def _descent(rule: Rule, ids: Ids, change: torch.Tensor) -> tuple[Table, Ids, NDArray[Any]]:
    return rule.table, ids, as_array((change * -rule.lr).to(dtype_of(rule.table)))
