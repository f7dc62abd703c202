"""PyTorch optimizers for the tables of our modules."""

from typing import Any, Callable, ClassVar, Iterable, Iterator, Optional, Union

import torch

from ._joint_steps import Ranks, require_agreement
from ._kernels import Rows
from ._learning import Learner, can_learn, check_training
from ._optimizer_state import State, open_state
from ._piles import Pile, pile_of
from ._row_steps import Step, by_job, has_whole_rows, named, take, why_not_to_take
from ._snapshots import one_step
from ._step_abi import Method, Terms
from ._steps import ADAGRAD_EPSILON, Gradient, key_of, summed
from .table import Table, gather, update

Group = dict[str, Any]
Modules = Union[torch.nn.Module, Iterable[torch.nn.Module], Iterable[Group]]


def _learners_in(modules: Any) -> list[Learner]:
    """Those that may ever learn. Raises if one of the given modules has none."""
    found: list[Learner] = []
    for module in [modules] if isinstance(modules, torch.nn.Module) else modules:
        if not isinstance(module, torch.nn.Module):
            raise TypeError(f"this optimizer takes modules, not {type(module).__name__}")
        inner = [each for each in module.modules() if isinstance(each, Learner)]
        if not inner:
            raise ValueError(f"{type(module).__name__} has no table: use one of torch.optim")
        if any(each.lr is not None for each in inner):
            raise ValueError("a module with an `lr` takes its own steps: leave that out")
        if all(each.table_switch is None for each in inner):
            check_training(inner[0].tables[0], 0.0)
        found += (each for each in inner if each.table_switch is not None)
    return list(dict.fromkeys(found))


def _counts_of(states: list[State]) -> dict[State, int]:
    counts = {each: each.count for each in states}
    for group in by_job((each.count, each) for each in states if isinstance(each.count, Table)):
        found = gather((count, [0]) for count, _ in group)
        counts.update(zip((each for _, each in group), found))
    return {state: int(count[0]) for state, count in counts.items()}


def _store(steps: list[Step], counted: list[State]) -> None:
    far = [each.count for each in counted if isinstance(each.count, Table)]
    with one_step(far):
        take(steps)
        for group in by_job((count, 0, 1) for count in far):
            update(group, adds=True)
    for each in counted:
        if not isinstance(each.count, Table):
            each.count[0] += 1


class _Optimizer(torch.optim.Optimizer):  # type: ignore[misc]
    """The `params` of its groups are given as modules, and become their piles' gauges."""

    _method: ClassVar[Method]

    def __init__(self, modules: Modules, **defaults: Any) -> None:
        self._piles: dict[torch.Tensor, Pile] = {}
        self._states: dict[object, State] = {}
        super().__init__([modules] if isinstance(modules, torch.nn.Module) else modules, defaults)

    def _terms(self, group: Group, number: int) -> Terms:
        raise NotImplementedError

    def _counts_steps(self, group: Group) -> bool:
        """Whether the terms depend on the step's number."""
        return False

    def __getstate__(self) -> dict[str, Any]:
        own = {"_piles": self._piles, "_states": self._states}
        return {**super().__getstate__(), **own}

    def __setstate__(self, state: dict[str, Any]) -> None:
        super().__setstate__(state)
        self._states = {key_of(each.table): each for each in self._states.values()}

    def add_param_group(self, param_group: Group) -> None:
        """Its "params" are modules."""
        for name, default in self.defaults.items():
            value = param_group.get(name, default)
            if name == "betas" and not (len(value) == 2 and all(0 <= each < 1 for each in value)):
                raise ValueError(f"betas must be two numbers from 0 to below 1, not {value}")
            if name != "betas" and not value >= 0:
                raise ValueError(f"{name} must be 0 or more, not {value}")
        for name in "momentum", "weight_decay", "maximize":
            if param_group.get(name):
                raise ValueError(f"this optimizer has no {name}")
        piles = [pile_of(each) or Pile(each) for each in _learners_in(param_group["params"])]
        taken = {key_of(table) for pile in self._members() for table in pile.module.tables}
        for pile in piles:
            for table in filter(can_learn, pile.module.tables):
                if key_of(table) in taken:
                    raise ValueError(f"{named(table)} appears in more than one parameter group")
                self._state_of(table)
        super().add_param_group({**param_group, "params": [pile.gauge for pile in piles]})
        self._piles.update((pile.gauge, pile) for pile in piles)

    def _state_of(self, table: Rows) -> Optional[State]:
        if self._method == Method.SGD:
            return None
        if (key := key_of(table)) not in self._states:
            if isinstance(table, Table) and not has_whole_rows(table):
                raise ValueError(
                    f"the rows of {table!r} span blocks, so they can't change together with a "
                    "state: use SGD, or rows of at most 4096 bytes in a table made by `store`"
                )
            self._states[key] = open_state(table, self._method)
        return self._states[key]

    def _states_in(self, pile: Pile) -> list[State]:
        tables = filter(can_learn, pile.module.tables)
        return [state for table in tables if (state := self._state_of(table)) is not None]

    def _members(self) -> Iterator[Pile]:
        return (self._piles[each] for group in self.param_groups for each in group["params"])

    def zero_grad(self, set_to_none: bool = True) -> None:
        for pile in self._members():
            pile.clear()

    def step(self, closure: Optional[Callable[[], Any]] = None) -> Any:
        """Returns once the step is stored: under DistributedDataParallel, by every rank."""
        with torch.enable_grad():
            loss = None if closure is None else closure()
        by_ranks: dict[Optional[Ranks], list[tuple[Group, Gradient]]] = {}
        for group in self.param_groups:
            piles = [self._piles[each] for each in group["params"]]
            found = [(each, pile.ranks) for pile in piles for each in pile.take_for_step()]
            for ranks in dict.fromkeys(ranks for _, ranks in found):
                gradients = summed(each for each, own in found if own == ranks)
                by_ranks.setdefault(ranks, []).extend((group, each) for each in gradients)
        for ranks, due in by_ranks.items():
            self._step_with(ranks, due)
        return loss

    def _step_with(self, ranks: Optional[Ranks], due: list[tuple[Group, Gradient]]) -> None:
        if ranks is None:
            return _store(*self._plan(due))
        try:
            steps, counted = self._plan(due)
            flaw = why_not_to_take(steps)
        except Exception as error:
            steps, flaw = [], f"rank {ranks.group.rank()} failed to begin a step: {error}"
        settings = {key_of(each.rule.table): self._terms(group, 1) for group, each in due}
        numbered = {key_of(each.table): each.terms for each in steps}
        reports = ranks.tell_all((flaw, settings, numbered))
        for flaw, _, _ in reports:
            if flaw:
                raise RuntimeError(flaw)
        require_agreement([settings for _, settings, _ in reports])
        numbered = reports[0][2]  # Another trainer's step may have come between the ranks' reads.
        counted = counted if ranks.group.rank() == 0 else []
        steps = [each._replace(terms=numbered[key_of(each.table)]) for each in steps]
        ranks.store((each.table for each in steps), lambda: _store(steps, counted))

    def _plan(self, due: list[tuple[Group, Gradient]]) -> tuple[list[Step], list[State]]:
        """The steps, and the states that count them."""
        parts = [(group, each, self._state_of(each.rule.table)) for group, each in due]
        counted = [state for group, _, state in parts if state and self._counts_steps(group)]
        counts, steps = _counts_of(counted), []
        for group, gradient, state in parts:
            terms = self._terms(group, 1 + (counts.get(state, 0) if state else 0))
            steps.append(gradient.step()._replace(terms=terms, state=state.rows if state else None))
        return steps, counted

    def state_dict(self) -> dict[str, Any]:
        """It has copies of the states, which a large table's has in a temporary file."""
        saved: dict[str, Any] = super().state_dict()
        for place, pile in enumerate(self._members()):
            if copies := [state.saved() for state in self._states_in(pile)]:
                saved["state"][place] = {"tables": copies}
        return saved

    def load_state_dict(self, state_dict: dict[str, Any]) -> None:
        """A table's state is replaced for all who train it."""
        loads = []
        for place, pile in enumerate(self._members()):
            states = self._states_in(pile)
            tables = state_dict["state"].get(place, {}).get("tables", [])
            if len(states) != len(tables) or not all(a.fits(b) for a, b in zip(states, tables)):
                raise ValueError(f"the saved state doesn't fit {named(pile.module.tables[0])}")
            loads += list(zip(states, tables))
        super().load_state_dict({**state_dict, "state": {}})
        for state, saved in loads:
            state.load(saved)


class SGD(_Optimizer):
    """Like torch.optim.SGD, for the tables in these modules. They must have no `lr` of their own.

    A step changes only the rows that were looked up, at their servers, and is stored when it
    returns. The modules' other parameters need an optimizer of PyTorch's.
    """

    _method = Method.SGD

    def __init__(self, modules: Modules, lr: float = 1e-3) -> None:
        super().__init__(modules, lr=lr)

    def _terms(self, group: Group, number: int) -> Terms:
        return Terms(self._method, float(group["lr"]))


class Adagrad(_Optimizer):
    """Like torch.optim.Adagrad, as SGD is. All of a table's trainers share its sums."""

    _method = Method.ADAGRAD

    def __init__(
        self,
        modules: Modules,
        lr: float = 1e-2,
        lr_decay: float = 0,
        *,
        initial_accumulator_value: float = 0,
        eps: float = ADAGRAD_EPSILON,
    ) -> None:
        sums = {"initial_accumulator_value": initial_accumulator_value}
        super().__init__(modules, lr=lr, lr_decay=lr_decay, eps=eps, **sums)

    def _terms(self, group: Group, number: int) -> Terms:
        lr = float(group["lr"]) / (1 + (number - 1) * group["lr_decay"])
        return Terms(self._method, lr, group["eps"], group["initial_accumulator_value"])

    def _counts_steps(self, group: Group) -> bool:
        return bool(group["lr_decay"])


class RowWiseAdagrad(Adagrad):
    """Adagrad with one sum for each row, of its gradients' mean squares, as in FBGEMM."""

    _method = Method.ROW_WISE_ADAGRAD


class Adam(_Optimizer):
    """Like torch.optim.SparseAdam. All of a table's trainers share its moments and its count."""

    _method = Method.ADAM

    def __init__(
        self,
        modules: Modules,
        lr: float = 1e-3,
        betas: tuple[float, float] = (0.9, 0.999),
        eps: float = 1e-8,
    ) -> None:
        super().__init__(modules, lr=lr, betas=betas, eps=eps)

    def _terms(self, group: Group, number: int) -> Terms:
        first, second = map(float, group["betas"])
        return Terms(self._method, float(group["lr"]), group["eps"], 0.0, first, second, number)

    def _counts_steps(self, group: Group) -> bool:
        return True
