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
def _without_blanks(optimizer: Optimizer) -> Iterator[None]:
    """A group that has nothing else is left out too."""
    groups = list(optimizer.param_groups)
    lists = [group["params"] for group in groups]
    blanks = [each for params in lists for each in params if type(each) is _Blank]
    states = {each: optimizer.state.pop(each) for each in blanks if each in optimizer.state}
    for group in groups:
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


def _goes_by_places(state: Any) -> bool:
    groups = state.get("param_groups", ()) if isinstance(state, dict) else ()
    return any(isinstance(each, int) for group in groups for each in group["params"])


def _by_names(helper: Callable[..., Any], model: Any, optimizers: Any, *rest: Any) -> Any:
    with contextlib.ExitStack() as stack:
        for each in () if _goes_by_places(rest[0]) else optimizers:
            if any(type(x) is _Blank for group in each.param_groups for x in group["params"]):
                stack.enter_context(_without_blanks(each))
        return helper(model, optimizers, *rest)


def _hide_blanks_from(helpers: Any) -> None:
    """They would give one group's settings to any other that has a parameter of the same name."""
    for name in "_get_optim_state_dict", "_load_optim_state_dict":
        setattr(helpers, name, functools.partial(_by_names, getattr(helpers, name)))


once_imported("torch.distributed.checkpoint.state_dict", _hide_blanks_from)
_follow("add_param_group", _separate)
_follow("__setstate__", _separate)
_follow("zero_grad", _note_clearing)
