"""Under DistributedDataParallel, a table takes one step for all ranks, by their mean gradient.

The ranks exchange their rows' gradients in the same backward passes in which DDP averages its own.
"""

import functools
import weakref
from typing import Optional

import torch
from torch.nn.modules.module import register_module_module_registration_hook
from torch.nn.parallel import DistributedDataParallel
from torch.optim.optimizer import register_optimizer_step_pre_hook
from torch.utils.weak import WeakIdKeyDictionary

from . import _passes
from ._joint_steps import Ranks
from ._piles import is_marked, mark, pile_of
from ._steps import Gradient, Rule, take_steps

_by_wrapper = WeakIdKeyDictionary()  # The Rank of each DistributedDataParallel.
_by_switch = WeakIdKeyDictionary()  # A weak reference to the Rank that last ran its module.
_replicated = WeakIdKeyDictionary()  # Parameters that `replicate` averages.


class Learner(torch.nn.Module):  # type: ignore[misc]
    """A module with a table. Its switch is the parameter that stands for the table, if any."""

    table_switch: Optional[torch.nn.Parameter]
    lr: Optional[float]

    def _rules(self) -> list[Rule]:
        """One for each table, or none if nothing trains them."""
        raise NotImplementedError


def _learners(module: torch.nn.Module) -> dict[str, Learner]:
    """By the names of their switches."""
    return {
        f"{name}.table_switch".lstrip("."): each
        for name, each in module.named_modules()
        if isinstance(each, Learner) and each.table_switch is not None
    }


class Rank:
    """This process's part in one DistributedDataParallel."""

    def __init__(self, wrapper: DistributedDataParallel) -> None:
        self._wrapper = weakref.ref(wrapper)
        named = _learners(wrapper.module).items()
        self.learners = [each for name, each in named if name not in wrapper.parameters_to_ignore]
        self.is_due = False  # DDP will average in the next pass that reaches a parameter.
        self.is_holding = False  # The last forward pass was under no_sync.
        self._held: list[tuple[Learner, Gradient]] = []
        # A rank that has looked nothing up takes part too. PyTorch holds these nodes weakly.
        learning = (each for each in wrapper.module.parameters() if each.requires_grad)
        self._nodes = [each.view_as(each).grad_fn.next_functions[0][0] for each in learning]
        for node in self._nodes:
            hook = node.register_hook(functools.partial(_note_gradient, weakref.ref(self)))
            weakref.finalize(self, hook.remove)

    def note_forward(self, wrapper: DistributedDataParallel) -> None:
        if wrapper._join_config.enable and self._rules():
            raise RuntimeError("a table can't learn under Join: give each rank as many batches")
        self._drop_cleared()
        self.is_holding = not wrapper.require_backward_grad_sync
        self.is_due |= not self.is_holding
        for each in self.learners:
            _by_switch[each.table_switch] = weakref.ref(self)

    def defer(self, found: Optional[tuple[Learner, Gradient]] = None) -> None:
        if found is not None:
            self._drop_cleared()
        _passes.defer(self, self._end_pass, found)

    def check_step(self, optimizer: torch.optim.Optimizer) -> None:
        self._drop_cleared()
        waiting = {id(learner.table_switch) for learner, _ in self._held}
        waiting |= {id(pile.gauge) for learner, _ in self._held if (pile := pile_of(learner))}
        stepped = (each for group in optimizer.param_groups for each in group["params"])
        if waiting and not waiting.isdisjoint(map(id, stepped)):
            raise RuntimeError(
                "the ranks share a table, so it can't take a step under no_sync: run the last "
                "forward and backward passes of each step outside it"
            )

    def _rules(self) -> list[Rule]:
        thawed = (each for each in self.learners if each._parameters["table_switch"].requires_grad)
        return [rule for each in thawed for rule in each._rules()]

    def _drop_cleared(self) -> None:
        self._held = [each for each in self._held if is_marked(each[0])]

    def _end_pass(self, found: list[Optional[tuple[Learner, Gradient]]]) -> None:
        self._held += filter(None, found)
        if not self.is_due:
            for learner in {learner for learner, _ in self._held}:
                mark(learner)
            return
        held, self._held, self.is_due, self.is_holding = self._held, [], False, False
        if (rules := self._rules()) and (wrapper := self._wrapper()) is not None:
            gradients = [  # An lr may have changed since the passes under no_sync.
                each if owner.lr is None else each._replace(rule=each.rule._replace(lr=owner.lr))
                for owner, each in held
            ]
            ranks = Ranks(wrapper.process_group, next(wrapper.module.parameters()).device)
            for pile in filter(None, map(pile_of, self.learners)):
                pile.begin_pass()
            # After DDP's own callback, so that their collectives can't cross.
            _passes.at_end(lambda: self._take_shares(ranks, *ranks.share_out(rules, gradients)))

    def _take_shares(self, ranks: Ranks, shares: list[Gradient], flaws: dict[object, str]) -> None:
        """Those that no optimizer waits for take their step now."""
        left = {each.rule.key: each for each in shares}
        for learner in self.learners:
            if learner.lr is None and (pile := pile_of(learner)) is not None:
                keys = [rule.key for rule in learner._rules()]
                if own := [left.pop(key) for key in keys if key in left]:
                    pile.add_share(own, ranks, flaws.keys().isdisjoint(keys))
        if flaw := next((flaws[key] for key in left if key in flaws), None):
            raise RuntimeError(flaw)
        if left:
            tables = (each.rule.table for each in left.values())
            ranks.store(tables, lambda: take_steps(left.values()))


def _note_gradient(reference: "weakref.ref[Rank]", *_: object) -> None:
    if (rank := reference()) is not None and rank.is_due:
        rank.defer()


def _note_forward(wrapper: DistributedDataParallel, *_: object) -> None:
    if torch.is_grad_enabled():
        if wrapper not in _by_wrapper:
            _by_wrapper[wrapper] = Rank(wrapper)
        _by_wrapper[wrapper].note_forward(wrapper)


def _note_child(parent: torch.nn.Module, name: str, child: Optional[torch.nn.Module]) -> None:
    if not isinstance(parent, DistributedDataParallel) or child is None:
        return
    if isinstance(child, torch.nn.ParameterList):  # `replicate` never calls its wrapper.
        _replicated.update((each, True) for each in child)
    elif _learners(child):
        parent.register_forward_pre_hook(_note_forward)


def _check_step(optimizer: torch.optim.Optimizer, *_: object) -> None:
    for rank in list(_by_wrapper.values()):
        rank.check_step(optimizer)


def rank_of(learner: Learner) -> Optional[Rank]:
    """That of the DistributedDataParallel that averages this module's gradients, if one does."""
    if (running := DistributedDataParallel._get_active_ddp_module()) is not None:
        rank = _by_wrapper.get(running)
        if rank is None or not rank.is_due:  # A call of its `forward` runs no hook.
            _note_forward(running)
    reference = _by_switch.get(learner.table_switch)
    return None if reference is None else reference()


def is_averaged_otherwise(learner: Learner) -> bool:
    return hasattr(learner, "_is_fsdp_managed_module") or learner.table_switch in _replicated


register_module_module_registration_hook(_note_child)
register_optimizer_step_pre_hook(_check_step)
