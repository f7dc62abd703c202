"""Keeps a module's gradients from its backward passes until its optimizer's step.

PyTorch clears and scales the gradients of parameters, so a pile follows those of two. The module's
switch has a tiny mark while rows wait, which `model.zero_grad()` undoes. The pile's own gauge,
which only its optimizer has, has the factor by which the rows are to be multiplied.
"""

import math
import weakref
from typing import Any, Optional

import torch
from torch.optim.optimizer import register_optimizer_step_pre_hook

from . import _scaling
from ._joint_steps import Ranks
from ._steps import Gradient, summed, why_not_to_step

# Too small to change a norm. Unlike minus zero, it outlasts a pass that adds zero to it.
_MARK = -(2.0**-70)

_by_module: "weakref.WeakValueDictionary[int, Pile]" = weakref.WeakValueDictionary()


def mark(module: torch.nn.Module) -> None:
    """Says that rows wait."""
    switch = module._parameters["table_switch"]
    if switch.grad is None:
        switch.grad = torch.empty_like(switch)
    switch.grad.detach().fill_(_MARK)


def is_marked(module: torch.nn.Module) -> bool:
    gradient = module._parameters["table_switch"].grad
    return gradient is not None and (bool(gradient.signbit()) or bool(gradient != 0))


class Pile:
    """It lasts for as long as an optimizer has it."""

    def __init__(self, module: Any) -> None:
        self.__setstate__({"module": module, "gauge": torch.nn.Parameter(torch.zeros(1).float())})

    def __getstate__(self) -> dict[str, Any]:
        return {"module": self.module, "gauge": self.gauge}

    def __setstate__(self, state: dict[str, Any]) -> None:
        self.module, self.gauge = state["module"], state["gauge"]
        self.clear()
        _by_module[id(self.module)] = self

    def clear(self) -> None:
        self._gradients: list[Gradient] = []
        self._summed_rows = 0
        self._is_spared = False
        self.ranks: Optional[Ranks] = None  # Those that have the other rows.
        self.gauge.grad = None

    def begin_pass(self) -> None:
        """Before the pass adds to the switch's gradient."""
        self._is_spared = False
        self._follow_parameters()

    def add(self, gradients: list[Gradient]) -> None:
        """At the end of a pass."""
        self.add_share(gradients, None, _scaling.scalings == 0 or not why_not_to_step(gradients))

    def add_share(self, gradients: list[Gradient], ranks: Optional[Ranks], is_finite: bool) -> None:
        """GradScaler skips the step unless the gauge is finite."""
        self._gradients += gradients
        self.ranks = ranks or self.ranks
        if self.gauge.grad is None or not is_finite:
            self.gauge.grad = torch.full_like(self.gauge, 1.0 if is_finite else math.nan)
        mark(self.module)
        if self._rows() > 4 * self._summed_rows:  # So many passes take little more than one's room.
            self.gradients()

    def gradients(self) -> list[Gradient]:
        """One for each table that has any."""
        self._follow_parameters()
        self._gradients = summed(self._gradients)
        self._summed_rows = self._rows()
        return self._gradients

    def take_for_step(self) -> list[Gradient]:
        """They stay until they are cleared, as a parameter's does."""
        gradients, self._is_spared = self.gradients(), False
        return gradients

    def _rows(self) -> int:
        return sum(len(each.ids) for each in self._gradients)

    def _follow_parameters(self) -> None:
        factor = 0.0 if self.gauge.grad is None else self.gauge.grad.item()
        if factor == 0 or not (self._is_spared or is_marked(self.module)):
            self.clear()
        elif factor != 1:
            for each in self._gradients:
                each.values.mul_(factor)
            self.gauge.grad.fill_(factor / factor)


def pile_of(module: torch.nn.Module) -> Optional[Pile]:
    """None unless one of our optimizers trains it."""
    return _by_module.get(id(module))


def piles_among(parameters: list[torch.Tensor]) -> list[Pile]:
    """Those whose switch or gauge is one of these, in their order."""
    piles = list(_by_module.values())
    owners = {id(own): pile for pile in piles for own in (pile.gauge, pile.module.table_switch)}
    return list(dict.fromkeys(owners[id(each)] for each in parameters if id(each) in owners))


def _spare(optimizer: torch.optim.Optimizer, *_: object) -> None:
    """An optimizer of `model.parameters()` has the switches too, but only by accident.

    So its step and its zero_grad may both come before the tables' step.
    """
    if _by_module:
        stepped = [each for group in optimizer.param_groups for each in group["params"]]
        for pile in piles_among(stepped):
            pile._follow_parameters()
            pile._is_spared = True


register_optimizer_step_pre_hook(_spare)
