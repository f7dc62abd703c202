"""What the modules share whose tables learn: the switch, and where their rows' gradients go."""

from typing import Any, Optional, Sequence

import numpy as np
import torch

from . import _passes, _ranks, _scaling
from ._kernels import Ids
from ._piles import pile_of
from ._steps import Gradient, Rule, take_steps
from ._tensors import dtype_of
from .keyed import KeyedTable
from .table import Table


def _is_sealed(table: Any) -> bool:
    if isinstance(table, np.ndarray):
        return not table.flags.writeable
    return bool(table.region.kind == "sealed")


def can_learn(table: Any) -> bool:
    return not _is_sealed(table) and bool(dtype_of(table).is_floating_point)


def check_training(table: Any, lr: Optional[float], adagrad: Optional[Table] = None) -> None:
    if lr is not None and not lr >= 0:
        raise ValueError(f"lr must be 0 or more, not {lr}")
    for written in (table, adagrad) if lr is not None else ():
        if written is not None and _is_sealed(written):
            raise ValueError(f"{written!r} is sealed: to train it, store it with writable=True")
    if lr is not None and not can_learn(table):
        raise ValueError(f"{table!r} can't learn: its numbers have no gradient")
    if adagrad is None:
        return
    if lr is None:
        raise ValueError("adagrad needs an lr")
    if isinstance(table, KeyedTable):
        raise ValueError(f"{table!r} takes no adagrad=: use fairfetch.torch.Adagrad")
    if adagrad.dtype != np.float32 or adagrad.shape not in (table.shape, (table.shape[0], 1)):
        raise ValueError(f"adagrad must be float32, in the shape of {table!r} or in one column")


class Learner(_ranks.Learner):
    """A subclass has `tables` and `lr`, and calls `_fit_switch` once it has them."""

    adagrad: Optional[Table] = None  # Only beside a single table.

    def _fit_switch(self, learns: bool = True) -> None:
        """PyTorch's ways to freeze or to distribute a model reach a table by this parameter."""
        if getattr(self, "table_switch", None) is None:
            with torch.inference_mode(False):
                switch = torch.nn.Parameter(torch.zeros(1), learns)
            is_needed = any(map(can_learn, self.tables))
            self.register_parameter("table_switch", switch if is_needed else None)

    def _rules(self) -> list[Rule]:
        if self.lr is None and pile_of(self) is None:
            return []
        return [Rule(table, self.adagrad, self.lr) for table in self.tables if can_learn(table)]

    def _is_thawed(self) -> bool:
        return self.table_switch is not None and bool(self.table_switch.requires_grad)

    def _learner(self) -> Optional["Learn"]:
        """Each lookup calls it once. Unless it is None, the result must depend on the switch."""
        if self.lr is not None and self.table_switch is None:  # It was set later.
            for table in self.tables:
                check_training(table, self.lr, self.adagrad)
            self._fit_switch()
        # A checkpoint repeats a lookup after its loss was scaled.
        if not _passes.is_running() or "_scalings" not in vars(self):
            self._scalings = _scaling.scalings
        _passes.note_lookup()
        if not torch.is_grad_enabled() or not self._is_thawed():
            return None
        rank = _ranks.rank_of(self)
        learns = self.training and not all(map(_is_sealed, self.tables))
        # DDP waits for the gradient of every parameter that isn't frozen.
        return Learn(self, rank, learns) if learns or rank is not None else None


class Learn:
    """Takes the gradients that a backward pass finds for one lookup."""

    def __init__(self, learner: Learner, rank: Optional[_ranks.Rank], learns: bool) -> None:
        self._learner, self._switch, self._learns = learner, learner.table_switch, learns
        self._tables, self._adagrad = list(learner.tables), learner.adagrad
        self._scalings = learner._scalings
        self._is_shared = rank is not None and (rank.is_due or rank.is_holding)

    def is_wanted(self, context: Any) -> bool:
        """For the `backward` of a Function whose first input is the switch."""
        if not self._learns or self._switch is None or not self._switch.requires_grad:
            return False
        try:
            torch._C._will_engine_execute_node(context.next_functions[0][0])
        except RuntimeError:  # It does so only if the gradient is to be returned.
            raise RuntimeError(
                "torch.autograd.grad can't give a table's gradient: call backward, or leave "
                "`table_switch` out of the inputs"
            ) from None
        return True

    def switch_gradient(self) -> torch.Tensor:
        """What that `backward` returns for the switch. Adding it changes no bit."""
        return torch.full_like(self._switch, -0.0)

    def __call__(self, parts: Sequence[tuple[int, Ids, torch.Tensor]]) -> None:
        """Each part has a table's place, distinct ids, and their gradient in 32 bits or more.

        The step waits for the end of the pass, which may yet find more gradient for the rows.
        """
        learner, table = self._learner, self._tables[0]
        pile = pile_of(learner) if learner.lr is None else None
        if pile is not None:
            pile.begin_pass()
        elif learner.lr is None:
            raise RuntimeError(
                f"nothing trains {table!r}, since PyTorch's optimizers can't: give its module to "
                "one of fairfetch.torch, give it an `lr`, or freeze it with requires_grad_(False)"
            )
        elif self._scalings != _scaling.scalings:
            raise RuntimeError(
                f"{table!r} takes its step in backward, before GradScaler unscales or skips it: "
                "train it with an optimizer of fairfetch.torch, in place of its `lr`"
            )
        if _ranks.is_averaged_otherwise(learner):
            raise RuntimeError(
                f"{table!r} can learn under DistributedDataParallel, not under FSDP or `replicate`"
            )
        rank = _ranks.rank_of(learner)
        if rank is not None and not (rank.is_due or rank.is_holding):
            rank = None
        if rank is None and self._is_shared:
            raise RuntimeError(
                "DistributedDataParallel doesn't average this second backward pass, but the ranks "
                f"share {table!r}: add the losses up, and call backward once"
            )
        for place, ids, values in parts:
            if _is_sealed(self._tables[place]):
                continue
            gradient = Gradient(Rule(self._tables[place], self._adagrad, learner.lr), ids, values)
            if rank is not None:
                rank.defer((learner, gradient))
            elif pile is not None:
                _passes.defer(pile, pile.add, gradient)
            else:
                _passes.defer(take_steps, take_steps, gradient)
