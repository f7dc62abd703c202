"""Has PyTorch's AveragedModel average tables too. See journal/bugs/averaged-model-skips-tables.md.

It walks only parameters and buffers, and has no hook, so its `update_parameters` is wrapped.
"""

import copy
import functools
from typing import Callable, Optional

import torch
from torch.optim.swa_utils import AveragedModel

from fairfetch._interop.tensors import as_array, as_tensor
from fairfetch._tables.kernels import Rows
from fairfetch._tables.snapshots import one_step
from fairfetch._tables.state import (
    open_for_writes, parts, restore_rows, saved_rows, writing_in_parts,
)

Pairs = list[tuple[Rows, Rows]]  # Each mean, and the table that it follows.

_update_parameters = AveragedModel.update_parameters  # As it was before `include_tables`.


def _holding(rows: torch.Tensor) -> torch.nn.Module:
    return torch.nn.ParameterList([torch.nn.Parameter(rows, requires_grad=False)])


def _around(averaged: AveragedModel, module: torch.nn.Module) -> AveragedModel:
    """It averages another module, by the same rule and with the same count."""
    twin = copy.copy(averaged)
    twin._parameters, twin._modules = {}, {"module": module}
    return twin


def _has_foreign_function(averaged: AveragedModel) -> bool:
    """PyTorch's own keep no state, and take each number by itself. Another may do neither."""
    functions = (getattr(averaged, name, None) for name in ("avg_fn", "multi_avg_fn"))
    return any(
        each is not None and getattr(each, "__module__", None) != AveragedModel.__module__
        for each in functions
    )


def _update_with(
    averaged: AveragedModel,
    model: torch.nn.Module,
    means: list[torch.Tensor],
    rows: list[torch.Tensor],
) -> None:
    """As if these were the two models' last parameters."""
    own = torch.nn.ModuleList([averaged.module, *map(_holding, means)])
    _update_parameters(_around(averaged, own), torch.nn.ModuleList([model, *map(_holding, rows)]))


def _next_mean(averaged: AveragedModel, mean: torch.Tensor, rows: torch.Tensor) -> torch.Tensor:
    """What this model's coming update would make of `mean`, if that were one of its parameters."""
    twin = _around(averaged, _holding(mean))
    twin._buffers = averaged._buffers | {"n_averaged": averaged.n_averaged.clone()}
    _update_parameters(twin, _holding(rows))
    return twin.module[0]


@writing_in_parts()
def _update(averaged: AveragedModel, model: torch.nn.Module, pairs: Pairs) -> None:
    if len(list(averaged.module.parameters())) != len(list(model.parameters())):
        raise RuntimeError("the averaged model doesn't have as many parameters as this model")
    if pairs and _has_foreign_function(averaged):
        means, rows = ([as_tensor(saved_rows(each)) for each in side] for side in zip(*pairs))
        _update_with(averaged, model, means, rows)
        for (mean, _), new in zip(pairs, means):
            restore_rows(mean, len(new), as_array(new).__getitem__)
        return
    for mean, table in pairs:
        for part in parts(mean):
            old = as_tensor(mean[part].copy()), as_tensor(table[part].copy())
            mean[part] = as_array(_next_mean(averaged, *old))
    if list(model.parameters()):
        _update_parameters(averaged, model)
    else:  # PyTorch needs one.
        _update_with(averaged, model, [torch.zeros(1)], [torch.zeros(1)])


def include_tables(find: Callable[[AveragedModel, torch.nn.Module], Optional[Pairs]]) -> None:
    """`find` gives None if the model has no table."""
    global _update_parameters
    _update_parameters = AveragedModel.update_parameters

    @functools.wraps(_update_parameters)
    def update_parameters(self: AveragedModel, model: torch.nn.Module) -> None:
        if (pairs := find(self, model)) is None:
            _update_parameters(self, model)
        else:
            with one_step(open_for_writes(mean for mean, _ in pairs)):
                _update(self, model, pairs)

    AveragedModel.update_parameters = update_parameters
