"""Turns the gradients of looked-up rows into steps of SGD or Adagrad on their tables."""

from typing import Iterable, NamedTuple, Optional

import numpy as np
import torch

from ._kernels import Ids, number_ids
from ._state import identity
from ._tensors import as_array, as_tensor, dtype_of
from .table import Table

_ADAGRAD_EPSILON = 1e-10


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
    for each in sums:
        _step(*each)


def _step(rule: Rule, ids: Ids, change: torch.Tensor) -> None:
    table, adagrad, lr = rule
    if adagrad is not None:
        squares = change.float().square()
        if adagrad.shape[1] == 1:
            squares = squares.mean(1, keepdim=True)
        sums = as_tensor(adagrad[ids]).add_(squares)
        adagrad.add(ids, as_array(squares))
        change = change / sums.sqrt_().add_(_ADAGRAD_EPSILON)
    table.add(ids, as_array((change * -lr).to(dtype_of(table))))
