"""Keeps the switches out of all of PyTorch's optimizers.

An optimizer of `model.parameters()` is given the switches too, and would clear, unscale and step
their gradients. PyTorch has no hook for that, so three methods of its base class are wrapped.
"""

import contextlib
import functools
import gc
import weakref
from typing import Any, Callable, Iterator

import torch
from torch.optim import Optimizer
from torch.utils.weak import WeakIdKeyDictionary

from fairfetch._core.imports import follow, once_imported
from fairfetch._core.weak import WeakSet
from fairfetch._interop.compiling import outside_graphs
from fairfetch._torch.switch_gradients import pile_in
from fairfetch._torch.switches import SpentGradient, Switch, unwatched

_trainers: "WeakSet[Trainer]" = WeakSet()
_blanks = WeakIdKeyDictionary()  # For each switch, weak references to its blanks.
_FLATTENS = "flatten_optimizer_state_dict"


class Trainer(Optimizer):  # type: ignore[misc]
    """An optimizer of tables. The `params` of its groups are their modules' switches."""

    _learners: dict[torch.Tensor, Any]  # Each switch's module.
    _ties: dict[object, WeakSet[torch.nn.Module]]  # As in a Pile.


def trainers_of(switch: torch.Tensor) -> list[Trainer]:
    return [each for each in _trainers if switch in each._learners]


class _Blank(torch.nn.Parameter):  # type: ignore[misc]
    """It has a switch's place in another optimizer, whose saved states go by places.

    It takes no step. As a key it is the switch, so that its name in the model can be looked up.
    """

    switch: torch.Tensor
    spent: torch.Tensor

    def __new__(cls, switch: torch.Tensor) -> Any:
        self = super().__new__(cls, switch.new_zeros(1), requires_grad=False)
        self.switch, self.spent = switch, switch.new_zeros(1).as_subclass(SpentGradient)
        others = (each for each in _blanks.get(switch, ()) if each() is not None)
        _blanks[switch] = [*others, weakref.ref(self)]
        return self

    def __hash__(self) -> int:
        return hash(self.switch)

    def __eq__(self, other: object) -> Any:
        return other is self.switch or super().__eq__(other)

    def __reduce_ex__(self, protocol: object) -> Any:
        return _Blank, (self.switch,)

    def __deepcopy__(self, memo: dict[int, Any]) -> Any:
        return _Blank(self.switch.__deepcopy__(memo))


def _blanks_in(optimizer: Optimizer) -> list[_Blank]:
    return [x for group in optimizer.param_groups for x in group["params"] if type(x) is _Blank]


def note_spent(switch: torch.Tensor) -> None:
    """Its module has taken a step by its `lr`, so no list of parameters may be clipped that has it,
    be that the model's or an optimizer's.
    """
    if not isinstance(switch.grad, SpentGradient):
        switch.grad = torch.zeros_like(switch).as_subclass(SpentGradient)
    for reference in _blanks.get(switch, ()):
        if (blank := reference()) is not None:
            blank.grad = blank.spent


@outside_graphs
def _before_step(optimizer: Optimizer, *_: object) -> None:
    for blank in _blanks_in(optimizer):
        blank.grad = None
        if not trainers_of(blank.switch):
            require_not_held(blank.switch)


def require_not_held(switch: torch.Tensor) -> None:
    if (pile := pile_in(switch)) is not None and pile.is_held:
        raise RuntimeError(
            "the ranks share a table, so it can't take a step under no_sync: run the last "
            "forward and backward passes of each step outside it"
        )


@outside_graphs
def _separate(changed: Optimizer, *_: object, **__: object) -> None:
    if isinstance(changed, Trainer):
        return _trainers.add(changed)
    ours = {id(group) for each in _trainers for group in each.param_groups}
    for group in changed.param_groups:  # A wrapper of a trainer has the trainer's own.
        for place, each in enumerate(() if id(group) in ours else group["params"]):
            if type(each) is Switch:
                group["params"][place] = blank = _Blank(each)
                if each in changed.state:
                    changed.state[blank] = changed.state.pop(each)
    if _blanks_in(changed) and _before_step not in changed._optimizer_step_pre_hooks.values():
        changed.register_step_pre_hook(_before_step)


def separate_all() -> None:
    """An older pickle may have had an optimizer before the module whose switch it holds."""
    for each in gc.get_objects():
        if issubclass(type(each), Optimizer) and "param_groups" in vars(each):
            _separate(each)


@outside_graphs
def _note_clearing(optimizer: Optimizer, *_: object, **__: object) -> None:
    for switch in (each.switch for each in _blanks_in(optimizer)):
        if not trainers_of(switch):  # What waits for a step by an `lr` has no other optimizer.
            with unwatched():
                switch.grad = None
        elif (pile := pile_in(switch)) is not None:
            pile.was_passed_over = not pile.is_zero


@contextlib.contextmanager
def _without_blanks(optimizer: Optimizer, in_groups: bool) -> Iterator[None]:
    """Hides their states, and perhaps their places, with any group that has nothing else."""
    groups = list(optimizer.param_groups)
    lists = [group["params"] for group in groups]
    blanks = _blanks_in(optimizer)
    states = {each: optimizer.state.pop(each) for each in blanks if each in optimizer.state}
    for group in groups if in_groups else ():
        group["params"] = [each for each in group["params"] if type(each) is not _Blank]
    hidden = [at for at, group in enumerate(groups) if lists[at] and not group["params"]]
    for at in reversed(hidden):
        del optimizer.param_groups[at]
    try:
        yield
    finally:
        for at in hidden:
            optimizer.param_groups.insert(at, groups[at])
        for group, params in zip(optimizer.param_groups, lists):
            group["params"] = params
        for blank, state in states.items():
            optimizer.state[blank] = state


def _hiding_blanks(helper: Callable[..., Any], model: Any, optimizers: Any, *rest: Any) -> Any:
    """Each name has only one state, and in a flattened result only one set of settings."""
    *given, options = rest
    is_flat = "state" not in given[0] if given else getattr(options, _FLATTENS, False)
    with contextlib.ExitStack() as stack:
        for each in optimizers:
            if _blanks_in(each):
                stack.enter_context(_without_blanks(each, is_flat))
        return helper(model, optimizers, *rest)


def _with_own_groups(split: Callable[..., Any], model: Any, own: Any, state: Any, info: Any) -> Any:
    """Two saved groups may have a switch's name, and PyTorch would take the settings of both."""
    def unlikeness(saved: dict[str, Any]) -> tuple[int, int]:
        return len(names ^ set(saved["params"])), len(group.keys() ^ saved.keys())

    kept = list(state["param_groups"])
    for group in own.param_groups:
        if any(type(each) is _Blank or trainers_of(each) for each in group["params"]):
            names = {name for each in group["params"] for name in info.fqn_param_mapping[each]}
            rivals = sorted((x for x in kept if names.intersection(x["params"])), key=unlikeness)
            kept = [each for each in kept if not any(each is other for other in rivals[1:])]
    return split(model, own, {**state, "param_groups": kept}, info)


def _adapt_checkpoints(helpers: Any) -> None:
    """torch.distributed.checkpoint goes by names, and a blank has that of its switch."""
    wrappers: dict[str, Callable[..., Any]] = {
        "_get_optim_state_dict": _hiding_blanks,
        "_load_optim_state_dict": _hiding_blanks,
        "_split_optim_state_dict": _with_own_groups,
    }
    for name, wrapper in wrappers.items():
        setattr(helpers, name, functools.partial(wrapper, getattr(helpers, name)))


def adapt_optimizers() -> None:
    once_imported("torch.distributed.checkpoint.state_dict", _adapt_checkpoints)
    follow(Optimizer, "add_param_group", _separate)
    follow(Optimizer, "__setstate__", _separate)
    follow(Optimizer, "zero_grad", _note_clearing)
