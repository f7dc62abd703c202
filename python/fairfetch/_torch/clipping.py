"""Clips by a norm that counts tables whose gradient is spread over ranks, or over modules."""

from typing import Iterable, Union

import torch

from fairfetch._interop.compiling import outside_graphs
from fairfetch._torch.piles import why_mixed
from fairfetch._torch.steps import summed
from fairfetch._torch.switch_gradients import norm_of, pile_in

_Owner = Union[torch.Tensor, torch.nn.Module]
Clipped = Union[_Owner, Iterable[_Owner]]


def _parameters_of(given: Clipped) -> list[torch.Tensor]:
    if isinstance(given, torch.Tensor):
        return [given]
    if isinstance(given, torch.nn.Module):
        return list(given.parameters())
    return list({id(each): each for part in given for each in _parameters_of(part)}.values())


@outside_graphs
@torch.no_grad()  # type: ignore[misc]
def clip_grad_norm_(
    parameters: Clipped, max_norm: float, norm_type: float = 2.0, error_if_nonfinite: bool = False
) -> torch.Tensor:
    """Like torch.nn.utils.clip_grad_norm_, also for a table that ranks or modules share.

    It takes modules too. Under DistributedDataParallel every rank must call it.
    """
    def norm(values: torch.Tensor) -> float:
        return float(norm_of([values], float(norm_type)))

    given = [each for each in _parameters_of(parameters) if each.grad is not None]
    piles = list(filter(None, map(pile_in, given)))
    norms = [norm(each.grad) for each in given if pile_in(each) is None and each.numel() > 0]
    for ranks in dict.fromkeys(pile.ranks for pile in piles):
        theirs = [pile for pile in piles if pile.ranks == ranks]
        rows = summed(each for pile in theirs for each in pile.gradients())
        report = [norm(each.values) for each in rows if each.values.numel() > 0], why_mixed(theirs)
        for found, flaw in [report] if ranks is None else ranks.tell_all(report):
            if flaw:
                raise RuntimeError(flaw)
            norms += found
    total = torch.tensor(norm(torch.tensor(norms or [0.0], dtype=torch.float64)))
    if error_if_nonfinite and not total.isfinite():
        raise RuntimeError(f"the gradients' total norm of order {norm_type} is non-finite")
    factor = float((max_norm / (total + 1e-6)).clamp(max=1.0))
    if factor != 1:
        for each in given:
            each.grad.mul_(factor)
    return total
