"""Has PyTorch's AveragedModel average tables too. See journal/bugs/averaged-model-skips-tables.md.

It walks only parameters and buffers, and has no hook, so its `update_parameters` is wrapped.
"""

import copy
import functools
from typing import Callable

import torch
from torch.optim.swa_utils import AveragedModel

_update_parameters = AveragedModel.update_parameters


def _holding(rows: torch.Tensor) -> torch.nn.Module:
    return torch.nn.ParameterList([torch.nn.Parameter(rows, requires_grad=False)])


def _around(averaged: AveragedModel, module: torch.nn.Module) -> AveragedModel:
    """It averages another module, by the same rule and with the same count."""
    twin = copy.copy(averaged)
    twin._parameters, twin._modules = {}, {"module": module}
    return twin


def before_each_update(step: Callable[[AveragedModel, torch.nn.Module], bool]) -> None:
    """`step` says whether it has found a table."""
    @functools.wraps(_update_parameters)
    def update_parameters(self: AveragedModel, model: torch.nn.Module) -> None:
        if step(self, model) and not list(model.parameters()):  # PyTorch needs one.
            own, model = (
                torch.nn.ModuleList([each, _holding(torch.zeros(1))])
                for each in (self.module, model)
            )
            self = _around(self, own)
        _update_parameters(self, model)

    AveragedModel.update_parameters = update_parameters


def next_mean(averaged: AveragedModel, mean: torch.Tensor, rows: torch.Tensor) -> torch.Tensor:
    """What this model's coming update would make of `mean`, if that were one of its parameters."""
    twin = _around(averaged, _holding(mean))
    twin._buffers = averaged._buffers | {"n_averaged": averaged.n_averaged.clone()}
    _update_parameters(twin, _holding(rows))
    return twin.module[0]
