"""Keeps a switch that one of our optimizers has out of all of PyTorch's.

An optimizer of `model.parameters()` is given the switches too, and would clear, unscale and step
their gradients. PyTorch has no hook for that, so three methods of its base class are wrapped.
"""

import contextlib
import functools
from typing import Any, Callable, Iterator

import torch
from torch.optim import Optimizer

from ._compiling import outside_graphs
from ._imports import once_imported
from ._switch_gradients import pile_in
from ._weak import WeakSet

_trainers: "WeakSet[Trainer]" = WeakSet()
_others: "WeakSet[Optimizer]" = WeakSet()
_FLATTENS = "flatten_optimizer_state_dict"


class Trainer(Optimizer):  # type: ignore[misc]
    """An optimizer of tables. The `params` of its groups are their modules' switches."""

    _learners: dict[torch.Tensor, Any]  # Each switch's module.
    _ties: dict[object, WeakSet[torch.nn.Module]]  # As in a Pile.


def trainers_of(switch: torch.Tensor) -> list[Trainer]:
    return [each for each in _trainers if switch in each._learners]


class _Blank(torch.nn.Parameter):  # type: ignore[misc]
    """It has a switch's place in another optimizer, whose saved states go by places.

    It gets no gradient. As a key it is the switch, so that its name in the model can be looked up.
    """

    switch: torch.Tensor

    def __new__(cls, switch: torch.Tensor) -> Any:
        self = super().__new__(cls, switch.detach(), requires_grad=False)
        self.switch = switch
        return self

    def __hash__(self) -> int:
        return hash(self.switch)

    def __eq__(self, other: object) -> Any:
        return other is self.switch or super().__eq__(other)

    def __reduce_ex__(self, protocol: object) -> Any:
        return _Blank, (self.switch,)

    def __deepcopy__(self, memo: dict[int, Any]) -> Any:
        return _Blank(self.switch.__deepcopy__(memo))


def _blank_out(other: Optimizer, trainers: list[Trainer]) -> None:
    ours = {id(group) for each in trainers for group in each.param_groups}  # A wrapper shares them.
    switches = {id(switch) for each in trainers for switch in each._learners}
    for group in other.param_groups if switches else ():
        for place, each in enumerate(() if id(group) in ours else group["params"]):
            if id(each) in switches:
                group["params"][place] = blank = _Blank(each)
                if each in other.state:
                    other.state[blank] = other.state.pop(each)


def _separate(changed: Optimizer) -> None:
    if isinstance(changed, Trainer):
        _trainers.add(changed)
        for other in _others:
            _blank_out(other, [changed])
    else:
        _others.add(changed)
        _blank_out(changed, list(_trainers))


def _note_clearing(optimizer: Optimizer) -> None:
    for each in (each for group in optimizer.param_groups for each in group["params"]):
        if type(each) is _Blank and (pile := pile_in(each.switch)) is not None:
            pile.was_passed_over = not pile.is_zero


def _follow(name: str, sequel: Callable[[Optimizer], None]) -> None:
    method, sequel = getattr(Optimizer, name), outside_graphs(sequel)

    @functools.wraps(method)
    def followed(self: Optimizer, *arguments: Any, **keywords: Any) -> None:
        method(self, *arguments, **keywords)
        sequel(self)

    setattr(Optimizer, name, followed)


@contextlib.contextmanager
def _without_blanks(optimizer: Optimizer, in_groups: bool) -> Iterator[None]:
    """Hides their states, and perhaps their places, with any group that has nothing else."""
    groups = list(optimizer.param_groups)
    lists = [group["params"] for group in groups]
    blanks = [each for params in lists for each in params if type(each) is _Blank]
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
            if any(type(x) is _Blank for group in each.param_groups for x in group["params"]):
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


once_imported("torch.distributed.checkpoint.state_dict", _adapt_checkpoints)
_follow("add_param_group", _separate)
_follow("__setstate__", _separate)
_follow("zero_grad", _note_clearing)
