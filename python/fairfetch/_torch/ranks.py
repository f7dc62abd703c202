"""Under DistributedDataParallel, a table takes one step for all ranks, by their mean gradient.

The ranks exchange their rows' gradients in the same backward passes in which DDP averages its own.
"""

import functools
import inspect
import weakref
from typing import Any, Optional

import torch
from torch.nn.parallel import DistributedDataParallel
from torch.utils.weak import WeakIdKeyDictionary

from fairfetch._core.imports import follow
from fairfetch._interop.compiling import outside_graphs
from fairfetch._tables.row_steps import not_finite
from fairfetch._torch import passes as _passes
from fairfetch._torch.joint_steps import Ranks
from fairfetch._torch.piles import Pile
from fairfetch._torch.steps import Gradient, Rule, take_steps
from fairfetch._torch.switch_gradients import RowsGradient, pile_in
from fairfetch._torch.trainers import note_spent, require_not_held

_by_wrapper = WeakIdKeyDictionary()  # The Rank of each DistributedDataParallel.
_by_switch = WeakIdKeyDictionary()  # A weak reference to the Rank that last ran its module.
_replicated = WeakIdKeyDictionary()  # Parameters that `replicate` averages.
_other_hooks = WeakIdKeyDictionary()  # A wrapper's communication hook, unless it gives the mean.

_HOOKS_PACKAGE = "torch.distributed.algorithms.ddp_comm_hooks."
# These only choose how the gradients travel.
_HOOKS_OF_THE_MEAN = (
    "allreduce_hook fp16_compress_hook bf16_compress_hook powerSGD_hook batched_powerSGD_hook "
    "quantization_pertensor_hook quantization_perchannel_hook"
).split()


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
        ignored = wrapper.parameters_to_ignore
        self._learners: dict[torch.Tensor, Learner] = {
            each.table_switch: each for name, each in named if name not in ignored
        }
        self.is_due = False  # DDP will average in the next pass that reaches a parameter.
        self.is_holding = False  # The last forward pass was under no_sync.
        self._aside: Optional[dict[torch.Tensor, RowsGradient]] = None
        # A rank that has looked nothing up takes part too. PyTorch holds these nodes weakly.
        learning = (each for each in wrapper.module.parameters() if each.requires_grad)
        self._nodes = [each.view_as(each).grad_fn.next_functions[0][0] for each in learning]
        for node in self._nodes:
            hook = node.register_prehook(functools.partial(_note_gradient, weakref.ref(self)))
            weakref.finalize(self, hook.remove)

    def note_forward(self, wrapper: DistributedDataParallel) -> None:
        if wrapper._join_config.enable and self._rules():
            raise RuntimeError("a table can't learn under Join: give each rank as many batches")
        if wrapper in _other_hooks and self._rules():
            raise RuntimeError(
                "a table learns by the ranks' mean gradient, and so not under the communication "
                f"hook {_other_hooks[wrapper]}: leave that out, or keep the table's module outside"
            )
        self._aside = None  # Of a pass that failed.
        self.is_holding = not wrapper.require_backward_grad_sync
        self.is_due |= not self.is_holding
        for switch in self._learners:
            _by_switch[switch] = weakref.ref(self)

    @outside_graphs
    def set_aside(self) -> None:
        """While DDP works on the parameters' gradients, the switches' are plain zeros."""
        if self._aside is None:
            self._aside = {each: each.grad for each in self._learners if pile_in(each)}
            for switch in self._aside:
                switch.grad = torch.zeros_like(switch)

    @outside_graphs
    def put_back(self) -> None:
        for switch, gradient in (self._aside or {}).items():
            switch.grad = gradient
        self._aside = None

    def defer(self, found: Optional[tuple[torch.Tensor, Pile]] = None) -> None:
        """In a pass that DDP averages."""
        self.set_aside()
        _passes.defer(self, self._end_pass, found)

    @outside_graphs
    def check_step(self, optimizer: torch.optim.Optimizer) -> None:
        stepped = {id(each) for group in optimizer.param_groups for each in group["params"]}
        for switch in (each for each in self._learners if id(each) in stepped):
            require_not_held(switch)
            if self._aside is not None:
                raise RuntimeError(
                    "the ranks share a table, so it can't take a step before their backward pass "
                    "has ended"
                )

    def _rules(self) -> list[Rule]:
        return [rule for switch in self._learners for rule in self._rules_of(switch)]

    def _rules_of(self, switch: torch.Tensor) -> list[Rule]:
        return self._learners[switch]._rules() if switch.requires_grad else []

    def _end_pass(self, found: list[Optional[tuple[torch.Tensor, Pile]]]) -> None:
        self.is_due = self.is_holding = False
        # After DDP's own callback, so that their collectives can't cross.
        _passes.at_end(lambda: self._average(list(filter(None, found))))

    @outside_graphs
    def _average(self, found: list[tuple[torch.Tensor, Pile]]) -> None:
        self.put_back()
        if not self._rules() or (wrapper := self._wrapper()) is None:
            return
        ranks = Ranks(wrapper.process_group, next(wrapper.module.parameters()).device)
        piles = {switch: pile_in(switch) or Pile() for switch in self._learners}
        for switch, pile in found:
            piles[switch].add(pile)
        shares = ranks.share_out([
            (self._rules_of(switch), _at_rate(pile.take_own(), self._learners[switch].lr))
            for switch, pile in piles.items()
        ])
        due = []  # No optimizer waits for these.
        for (switch, pile), share in zip(piles.items(), shares):
            if share.gradients and self._learners[switch].lr is None:
                pile.add_share(ranks, share)
                switch.grad = RowsGradient(pile, switch)
            elif share.gradients:
                note_spent(switch)
                due.append(share)
        for share in due:
            if share.overflows.numel():
                raise RuntimeError(not_finite(*(each.rule.table for each in share.gradients)))
        if gradients := [each for share in due for each in share.gradients]:
            ranks.store((each.rule.table for each in gradients), lambda: take_steps(gradients))


def _at_rate(gradients: list[Gradient], lr: Optional[float]) -> list[Gradient]:
    """It may have changed since the passes under no_sync."""
    return [each._replace(rule=each.rule._replace(lr=lr)) for each in gradients]


@outside_graphs
def _note_gradient(reference: "weakref.ref[Rank]", *_: object) -> None:
    if (rank := reference()) is not None and rank.is_due:
        rank.defer()


@outside_graphs
def _note_forward(wrapper: DistributedDataParallel, *_: object) -> None:
    if torch.is_grad_enabled():
        if wrapper not in _by_wrapper:
            _by_wrapper[wrapper] = Rank(wrapper)
        _by_wrapper[wrapper].note_forward(wrapper)


def _enclose_preparation() -> None:
    """Before it runs its module, it may rebuild its buckets, and make each gradient their view."""
    method = DistributedDataParallel._pre_forward

    @functools.wraps(method)
    def enclosed(wrapper: Any, /, *given: Any, **named: Any) -> Any:
        if (rank := _by_wrapper.get(wrapper)) is None:
            return method(wrapper, *given, **named)
        rank.set_aside()
        try:
            return method(wrapper, *given, **named)
        finally:
            rank.put_back()

    DistributedDataParallel._pre_forward = enclosed


def _gives_the_mean(hook: Any) -> bool:
    if not str(getattr(hook, "__module__", "")).startswith(_HOOKS_PACKAGE):
        return False
    if hook.__name__.endswith("16_compress_wrapper_hook"):
        return _gives_the_mean(inspect.getclosurevars(hook).nonlocals.get("hook"))
    return hook.__name__ in _HOOKS_OF_THE_MEAN


def _note_hook(wrapper: DistributedDataParallel, state: object, hook: Any) -> None:
    if not _gives_the_mean(hook):
        _other_hooks[wrapper] = hook.__name__


def _note_wrapper(wrapper: DistributedDataParallel, *_: object, **__: object) -> None:
    if isinstance(wrapper.module, torch.nn.ParameterList):  # `replicate` never calls its wrapper.
        _replicated.update((each, True) for each in wrapper.module)
    elif _learners(wrapper.module):
        wrapper.register_forward_pre_hook(_note_forward)


def check_step(optimizer: torch.optim.Optimizer) -> None:
    for rank in list(_by_wrapper.values()):
        rank.check_step(optimizer)


def rank_of(switch: torch.Tensor) -> Optional[Rank]:
    """That of the DistributedDataParallel that averages this switch's gradient, if one does."""
    if (running := DistributedDataParallel._get_active_ddp_module()) is not None:
        rank = _by_wrapper.get(running)
        if rank is None or not rank.is_due:  # A call of its `forward` runs no hook.
            _note_forward(running)
    reference = _by_switch.get(switch)
    return None if reference is None else reference()


def is_sharded(learner: Learner) -> bool:
    return hasattr(learner, "_is_fsdp_managed_module")


def is_averaged_otherwise(learner: Learner) -> bool:
    return is_sharded(learner) or learner.table_switch in _replicated


def adapt_wrappers() -> None:
    _enclose_preparation()
    follow(DistributedDataParallel, "register_comm_hook", _note_hook)
    follow(DistributedDataParallel, "__init__", _note_wrapper)
