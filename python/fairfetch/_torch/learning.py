"""What the modules share whose tables learn: the switch, and where their rows' gradients go."""

import functools
import weakref
from typing import Any, Iterable, Optional, Sequence

import numpy as np
import torch

from fairfetch._core.weak import WeakSet
from fairfetch._interop.compiling import outside_graphs
from fairfetch._interop.tensors import dtype_of
from fairfetch._tables.kernels import Ids, Rows
from fairfetch._tables.row_steps import named
from fairfetch._tables.state import identity
from fairfetch._torch import passes as _passes
from fairfetch._torch import ranks as _ranks
from fairfetch._torch import scaling as _scaling
from fairfetch._torch.piles import Pile
from fairfetch._torch.stand_ins import is_in_functional_call, stands_for
from fairfetch._torch.steps import Gradient, Numbers, Rule, take_steps
from fairfetch._torch.switch_gradients import RowsGradient, note_use, pile_in
from fairfetch._torch.switches import SHAPE, Switch, unwatched
from fairfetch._torch.trainers import note_spent, trainers_of
from fairfetch.keyed import KeyedTable
from fairfetch.table import Table

# A table's place in its module, distinct ids, and their gradient in 32 bits or more.
Part = tuple[int, Ids, Numbers]


def is_sealed(table: Any) -> bool:
    if isinstance(table, np.ndarray):
        return not table.flags.writeable
    return bool(table.region.kind == "sealed")


def can_learn(table: Any) -> bool:
    return not is_sealed(table) and bool(dtype_of(table).is_floating_point)


def check_training(table: Any, lr: Optional[float], adagrad: Optional[Table] = None) -> None:
    if lr is not None and not lr >= 0:
        raise ValueError(f"lr must be 0 or more, not {lr}")
    for written in (table, adagrad) if lr is not None else ():
        if written is not None and is_sealed(written):
            raise ValueError(f"{written!r} is sealed: to train it, store it with writable=True")
    if lr is not None and not can_learn(table):
        raise ValueError(f"{table!r} can't learn: its numbers have no gradient")
    if adagrad is None:
        return
    if lr is None:
        raise ValueError("adagrad needs an lr")
    if adagrad.dtype != np.float32 or adagrad.shape not in (table.shape, (table.shape[0], 1)):
        raise ValueError(f"adagrad must be float32, in the shape of {table!r} or in one column")
    if isinstance(adagrad, KeyedTable) and adagrad.scale != 0:
        raise ValueError(f"the sums in {adagrad!r} must start as zeros: make it with scale=0")


class Learner(_ranks.Learner):
    """A subclass has `tables` and `lr`, and calls `_fit_switch` once it has them."""

    adagrad: Optional[Table] = None  # Only beside a single table.
    _own_switch: Optional[torch.Tensor]
    _may_idle = False  # In release 0.2, a table that nothing trained needed no freezing.
    _is_frozen = False  # For a module that has no switch to tell.

    def _fit_switch(self) -> None:
        """PyTorch's ways to freeze or to distribute a model reach a table by this parameter."""
        if getattr(self, "table_switch", None) is None:
            with torch.inference_mode(False):
                switch = Switch(torch.zeros(SHAPE), not self._is_frozen)
            is_needed = any(map(can_learn, self.tables))
            self.register_parameter("table_switch", switch if is_needed else None)

    def register_parameter(self, name: str, param: Optional[torch.nn.Parameter]) -> None:
        super().register_parameter(name, param)
        self._keep_switch()

    def _keep_switch(self) -> None:
        """`functional_call` replaces parameters, and leaves this."""
        switch = self.__dict__["_own_switch"] = self._parameters.get("table_switch")
        if type(switch) is torch.nn.Parameter:  # An optimizer may already know it.
            switch.__class__ = Switch

    def requires_grad_(self, requires_grad: bool = True) -> Any:
        self._is_frozen = not requires_grad
        return super().requires_grad_(requires_grad)

    def _require_own_switch(self, modules: Iterable["Learner"]) -> None:
        """That of any of those modules will do too, if it has the same tables."""
        given, own = self.table_switch, self._own_switch
        if given is own or given is None or not is_in_functional_call():
            return
        known = (each for each in (self, *modules) if each._own_switch is not None)
        owners = (each.tables for each in known if stands_for(given, each._own_switch))
        if list(map(identity, self.tables)) not in (list(map(identity, each)) for each in owners):
            raise RuntimeError(
                f"this module reads {self.tables[0]!r}, whatever parameters it is given: call the "
                "module that has the other table, or leave `table_switch` out of the parameters"
            )

    def _learning_places(self) -> list[int]:
        raise NotImplementedError

    def _learning_tables(self) -> list[Rows]:
        return [self.tables[place] for place in self._learning_places()]

    def _sealed_tables(self) -> list[Rows]:
        """Those that would learn if they could be written."""
        raise NotImplementedError

    def _require_all_to_learn(self) -> None:
        if not (sealed := self._sealed_tables()):
            return
        if not self._is_frozen if self.table_switch is None else self._is_thawed():
            raise ValueError(
                f"{named(sealed[0])} is sealed, so it can't learn: store it with writable=True, or "
                "freeze it by its own module's requires_grad_(False) or a collection's `frozen`"
            )

    def _rules(self) -> list[Rule]:
        if self.lr is None and not trainers_of(self.table_switch):
            return []
        return [Rule(table, self.adagrad, self.lr) for table in self._learning_tables()]

    def _is_thawed(self) -> bool:
        switch = self.table_switch
        with unwatched():
            if switch is not self._own_switch and _ranks.is_sharded(self):
                switch = self._own_switch  # FSDP's stand-in is thawed if a neighbour is.
            return switch is not None and bool(switch.requires_grad)

    def _prepare_own_steps(self) -> None:
        """For a module with an `lr`, which may be set at any time."""
        self._require_all_to_learn()
        if self.table_switch is None and not self._is_frozen:
            for table in self.tables:
                check_training(table, self.lr, self.adagrad)
            self._fit_switch()  # An array may have been made writable.

    def _learner(self) -> Optional["Learn"]:
        """Each lookup calls it once. Unless it is None, the result must depend on the switch."""
        if self.lr is not None:
            self._prepare_own_steps()
        # A checkpoint repeats a lookup after its loss was scaled.
        if not _passes.is_running() or "_scalings" not in vars(self):
            self._scalings = _scaling.scalings
        _passes.note_lookup()
        if not torch.is_grad_enabled() or not self._is_thawed():
            return None
        rank = _ranks.rank_of(self.table_switch)
        learns = bool(self._rules() if self._may_idle else self._learning_tables())
        # DDP waits for the gradient of every parameter that isn't frozen.
        return Learn(self, rank, learns) if learns or rank is not None else None


class Learn:
    """Takes the gradients that a backward pass finds for one lookup."""

    def __init__(self, learner: Learner, rank: Optional[_ranks.Rank], learns: bool) -> None:
        self._learner, self._switch, self._learns = learner, learner.table_switch, learns
        self._tables, self._adagrad = list(learner.tables), learner.adagrad
        self._scalings, self._is_evaluating = learner._scalings, not learner.training
        self._is_shared = rank is not None and (rank.is_due or rank.is_holding)

    def is_wanted(self, context: Any) -> bool:
        """For the `backward` of a Function whose first input is the switch."""
        if not self._learns or self._switch is None or not self._switch.requires_grad:
            return False
        try:
            return bool(torch._C._will_engine_execute_node(context.next_functions[0][0]))
        except RuntimeError:  # It does so only if the gradient is to be returned.
            raise RuntimeError(
                "torch.autograd.grad can't give a table's gradient: call backward, or leave "
                "`table_switch` out of the inputs"
            ) from None

    def no_gradient(self) -> torch.Tensor:
        """What that `backward` returns for the switch otherwise, since DDP waits for one."""
        return torch.zeros_like(self._switch)

    def gradient(self, context: Any, parts: Sequence[Part]) -> RowsGradient:
        """What it returns for the switch if that is wanted."""
        self._check()
        learner, switch = self._learner, self._switch
        pile = Pile(*(
            Gradient(Rule(self._tables[place], self._adagrad, learner.lr), ids, values)
            for place, ids, values in parts
        ))
        pile.lacks_graph = torch.is_grad_enabled()
        note_use(pile, id(learner.table_switch))
        for trainer in trainers_of(learner.table_switch):
            for key in (each.rule.key for each in pile.own):
                pile.ties[key] = trainer._ties.setdefault(key, WeakSet())
                pile.ties[key].add(learner)
        node = context.next_functions[0][0]
        if (_route, id(switch)) not in node.metadata:
            hook = node.register_prehook(functools.partial(_route, weakref.ref(switch)))
            node.metadata[_route, id(switch)] = hook
        return RowsGradient(pile, switch)

    def _check(self) -> None:
        learner, table = self._learner, self._tables[0]
        if learner.lr is None and not trainers_of(learner.table_switch):
            raise RuntimeError(
                f"nothing trains {table!r}, since PyTorch's optimizers can't: give its module to "
                "one of fairfetch.torch, give it an `lr`, or freeze it with requires_grad_(False)"
            )
        if learner.lr is not None and self._is_evaluating:
            raise RuntimeError(
                f"{table!r} was looked up in evaluation mode, but its `lr` would step it in this "
                "backward pass: call train() for that, or freeze it with requires_grad_(False)"
            )
        if learner.lr is not None and self._scalings != _scaling.scalings:
            raise RuntimeError(
                f"{table!r} takes its step in backward, before GradScaler unscales or skips it: "
                "train it with an optimizer of fairfetch.torch, in place of its `lr`"
            )
        if _ranks.is_averaged_otherwise(learner):
            raise RuntimeError(
                f"{table!r} can learn under DistributedDataParallel, not under FSDP or `replicate`"
            )
        rank = _ranks.rank_of(self._switch)
        if self._is_shared and (rank is None or not (rank.is_due or rank.is_holding)):
            raise RuntimeError(
                "DistributedDataParallel doesn't average this second backward pass, but the ranks "
                f"share {table!r}: add the losses up, and call backward once"
            )


@outside_graphs
def _route(
    reference: "weakref.ref[torch.Tensor]", gradients: tuple[Any, ...]
) -> Optional[tuple[Any, ...]]:
    """Comes after a switch's own hooks, and before its gradient is added to its `grad`.

    Rows that the ranks will average, or that take a step by an `lr`, wait for the end of the pass.
    """
    switch = reference()
    with unwatched():
        return None if switch is None else _routed(switch, gradients)


def _routed(switch: torch.Tensor, gradients: tuple[Any, ...]) -> Optional[tuple[Any, ...]]:
    if not isinstance(found := gradients[switch.output_nr], RowsGradient):
        return None
    pile, rank = found.pile, _ranks.rank_of(switch)
    pile.is_held = rank is not None and rank.is_holding
    if rank is not None and rank.is_due:
        rank.defer((switch, pile))
    elif not pile.is_held and any(each.rule.lr is not None for each in pile.own):
        _passes.defer(_take_steps, _take_steps, (switch, pile))
    else:
        if switch.is_leaf and pile_in(switch) is None:
            switch.grad = None  # A plain one can't take rows.
        return None
    return tuple(torch.zeros_like(switch) if each is found else each for each in gradients)


def _take_steps(found: list[tuple[torch.Tensor, Pile]]) -> None:
    with unwatched():
        for switch, _ in found:
            if switch.is_leaf and pile_in(switch) is None:
                note_spent(switch)
    take_steps(each for _, pile in found for each in pile.own)
