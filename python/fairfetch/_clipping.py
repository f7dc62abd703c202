"""Clips the gradients of parameters and of tables together. PyTorch's calls can't see a table's."""

from typing import Iterable, Union

import torch

from ._piles import piles_among
from ._steps import summed

_Owner = Union[torch.Tensor, torch.nn.Module]
Clipped = Union[_Owner, Iterable[_Owner]]


def _parameters_of(given: Clipped) -> list[torch.Tensor]:
    if isinstance(given, torch.Tensor):
        return [given]
    if isinstance(given, torch.nn.Module):
        return list(given.parameters())
    return list(dict.fromkeys(each for part in given for each in _parameters_of(part)))


def _dense_gradients(parameters: list[torch.Tensor]) -> list[torch.Tensor]:
    piles = piles_among(parameters)
    ours = {own for pile in piles for own in (pile.gauge, pile.module.table_switch)}
    return [each.grad for each in parameters if each.grad is not None and each not in ours]


@torch.no_grad()  # type: ignore[misc]
def clip_grad_norm_(
    parameters: Clipped, max_norm: float, norm_type: float = 2.0, error_if_nonfinite: bool = False
) -> torch.Tensor:
    """Like torch.nn.utils.clip_grad_norm_, and counts the tables that our optimizers train.

    It takes modules too. Under DistributedDataParallel every rank must call it.
    """
    def norm(values: torch.Tensor) -> float:
        by_row = torch.linalg.vector_norm(values, float(norm_type), -1)  # One long sum is inexact.
        return float(torch.linalg.vector_norm(by_row.double(), float(norm_type)))

    given = _parameters_of(parameters)
    dense = _dense_gradients(given)
    piles = [each for each in piles_among(given) if each.gradients()]
    norms = [norm(each) for each in dense if each.numel() > 0]
    for ranks in dict.fromkeys(pile.ranks for pile in piles):
        rows = summed(each for pile in piles if pile.ranks == ranks for each in pile.gradients())
        own = [norm(each.values) for each in rows if each.values.numel() > 0]
        norms += own if ranks is None else sum(ranks.tell_all(own), [])
    total = torch.tensor(norm(torch.tensor(norms or [0.0], dtype=torch.float64)))
    if error_if_nonfinite and not total.isfinite():
        raise RuntimeError(f"the gradients' total norm of order {norm_type} is non-finite")
    factor = float((max_norm / (total + 1e-6)).clamp(max=1.0))
    if factor != 1:
        for values in dense + [each.values for pile in piles for each in pile.gradients()]:
            values.mul_(factor)
    return total
