"""The gradients of looked-up rows, and the steps that modules with an `lr` take by them."""

import dataclasses
import functools
from typing import Callable, Iterable, NamedTuple, Optional, Union

import numpy as np
import torch

from fairfetch._interop.tensors import as_array
from fairfetch._tables.bag_gradients import BagGradients
from fairfetch._tables.kernels import Ids, Rows, number_ids
from fairfetch._tables.row_steps import Step, require_finite, tables_of, take, write_as_one
from fairfetch._tables.state import identity
from fairfetch._tables.step_abi import Method, Terms
from fairfetch._torch.state_tensors import note_change
from fairfetch.table import Table

ADAGRAD_EPSILON = 1e-10

Numbers = Union[torch.Tensor, BagGradients]
Change = Callable[[torch.Tensor], torch.Tensor]


class Rule(NamedTuple):
    """How a table learns."""

    table: Rows
    adagrad: Optional[Table]
    lr: Optional[float]  # None: by an optimizer.

    @property
    def key(self) -> object:
        """The same in every module and process that trains this table in this way."""
        return identity(self.table), identity(self.adagrad), self.lr


class Gradient(NamedTuple):
    rule: Rule
    ids: Ids  # Distinct.
    numbers: Numbers  # Of 32 bits or more.

    @property
    def values(self) -> torch.Tensor:
        """A vector for each id."""
        numbers = self.numbers
        return torch.from_numpy(numbers.of_rows) if isinstance(numbers, BagGradients) else numbers

    def __reduce__(self) -> tuple[type["Gradient"], tuple[Rule, Ids, torch.Tensor]]:
        return Gradient, (self.rule, self.ids, self.values)

    def changed(self, change: Change, is_linear: bool) -> "Gradient":
        if not is_linear or not isinstance(bags := self.numbers, BagGradients):
            return self._replace(numbers=change(self.values))
        of_bags = as_array(change(torch.from_numpy(bags.of_bags)))
        return self._replace(numbers=dataclasses.replace(bags, of_bags=of_bags))

    def emptied(self) -> "Gradient":
        numbers = self.numbers
        like = torch.from_numpy(numbers.of_bags) if isinstance(numbers, BagGradients) else numbers
        return Gradient(self.rule, self.ids[:0].copy(), like[:0].clone())

    def step(self) -> Step:
        """By its rule."""
        table, sums, lr = self.rule
        method = Method.SGD
        if sums is not None:
            method = Method.ROW_WISE_ADAGRAD if sums.shape[1] == 1 else Method.ADAGRAD
        terms = Terms(method, lr or 0.0, ADAGRAD_EPSILON)
        if isinstance(self.numbers, BagGradients):
            return Step(table, self.ids, self.numbers, terms, sums=sums)
        return Step(table, self.ids, as_array(self.numbers), terms, sums=sums)


def _sum(gradients: list[Gradient]) -> Gradient:
    if len(gradients) == 1:
        return gradients[0]
    ids, places = number_ids(np.concatenate([each.ids for each in gradients]))
    first = gradients[0].values
    sums = first.new_zeros(len(ids), first.shape[1])
    lengths = [len(each.ids) for each in gradients]
    for each, own in zip(gradients, torch.from_numpy(places).split(lengths)):
        sums.index_add_(0, own, each.values)
    return Gradient(gradients[0].rule, ids, sums)


def summed(gradients: Iterable[Gradient]) -> list[Gradient]:
    """One for each rule."""
    by_rule: dict[object, list[Gradient]] = {}
    for each in gradients:
        by_rule.setdefault(each.rule.key, []).append(each)
    return list(map(_sum, by_rule.values()))


def extremes_of(gradients: Iterable[Gradient]) -> torch.Tensor:
    """The least and the greatest number of each, or NaN if it has one."""
    pairs = (each.values.aminmax() for each in gradients if each.values.numel())
    return torch.tensor([float(each) for pair in pairs for each in pair], dtype=torch.float64)


def take_steps(gradients: Iterable[Gradient]) -> None:
    """All together, but one that adds to the same sums of squares as an earlier one waits."""
    rounds: dict[int, list[Step]] = {}
    uses: dict[object, int] = {}
    for each in summed(gradients):
        sums = identity(each.rule.adagrad)
        uses[sums] = 1 if sums is None else uses.get(sums, 0) + 1
        rounds.setdefault(uses[sums], []).append(each.step())
    steps = [step for each in rounds.values() for step in each]
    if len(rounds) > 1:
        require_finite(steps)
    note_change(tables_of(steps))
    write_as_one(tables_of(steps), [functools.partial(take, each) for each in rounds.values()])
