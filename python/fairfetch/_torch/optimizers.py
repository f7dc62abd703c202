"""PyTorch optimizers for the tables of our modules."""

import threading
from typing import Any, Callable, ClassVar, Iterable, Iterator, NoReturn, Optional, Union

import torch

from fairfetch._interop.compiling import outside_graphs
from fairfetch._tables.kernels import Rows
from fairfetch._tables.row_steps import has_whole_rows, named
from fairfetch._tables.snapshots import one_step
from fairfetch._tables.state import identity, open_for_writes, writing_in_parts
from fairfetch._tables.step_abi import Method, Terms
from fairfetch._torch.joint_steps import Ranks
from fairfetch._torch.keyed_state import state_for
from fairfetch._torch.learning import Learner, can_learn, check_training
from fairfetch._torch.optimizer_state import State
from fairfetch._torch.optimizer_steps import Plan, carry_out, counts_of
from fairfetch._torch.piles import Pile, why_mixed
from fairfetch._torch.ranks import check_step
from fairfetch._torch.steps import ADAGRAD_EPSILON, summed
from fairfetch._torch.switch_gradients import pile_in
from fairfetch._torch.trainers import Trainer
from fairfetch.table import Table

Group = dict[str, Any]
Modules = Union[torch.nn.Module, Iterable[torch.nn.Module], Iterable[Group]]
Saved = dict[str, Any]  # One table's state, as `State.views` gives it.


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
        for each in inner:
            each._require_all_to_learn()
        found += (each for each in inner if each.table_switch is not None)
    return list(dict.fromkeys(found))


def _refuse_other_options(group: Group) -> None:
    for name in "momentum", "weight_decay", "maximize", "nesterov", "amsgrad":
        if group.get(name):
            raise ValueError(f"this optimizer has no {name}")


def _piles_in(group: Group) -> list[Pile]:
    return list(filter(None, map(pile_in, group["params"])))


def _require_fresh(piles: list[Pile]) -> None:
    if any(each.was_stepped and each.was_passed_over for each in piles):
        raise RuntimeError(
            "a table still has the gradient of its last step, since an optimizer of PyTorch's "
            "doesn't clear it: call zero_grad of the table's optimizer, or of the model"
        )
    if reason := why_mixed(piles):
        raise RuntimeError(reason)


def _views_of(states: list[Optional[State]]) -> Union[list[Saved], dict[str, Saved]]:
    """By their places, if any table has none. A gap in a list would not survive
    torch.distributed.checkpoint, which has the same keys for both forms.
    """
    views = {str(at): state.views() for at, state in enumerate(states) if state}
    return list(views.values()) if all(states) else views


def _saved_tables(state: dict[Any, Any], place: object, learner: Learner) -> dict[int, Saved]:
    """By the tables' places. Up to release 0.8 a list had only the tables that were learning.

    torch.distributed.checkpoint puts what it can't load in place under a key of text.
    """
    found = [state[key]["tables"] for key in (place, str(place)) if "tables" in state.get(key, ())]
    saved: dict[int, Saved] = {}
    for tables in found:
        for at, part in tables.items() if isinstance(tables, dict) else enumerate(tables):
            saved.setdefault(int(at), {}).update(part or {})
    if not found or isinstance(found[0], dict) or len(saved) == len(learner.tables):
        return saved
    if len(saved) != len(places := learner._learning_places()):
        _refuse_state(learner.tables[0])
    return dict(zip(places, saved.values()))


def _refuse_state(table: Rows) -> NoReturn:
    raise ValueError(f"the saved state doesn't fit {named(table)}")


class _NoState(dict[Any, Any]):
    """In place of `optimizer.state`, where a change would leave the tables' states as they are."""

    def refuse(self, *_: object, **__: object) -> NoReturn:
        raise RuntimeError(
            "a table's state is not in `optimizer.state`, and all its trainers share it: to "
            "replace it for all of them, call load_state_dict"
        )

    clear = pop = update = __setitem__ = __delitem__ = refuse  # type: ignore[assignment]

    def __missing__(self, key: object) -> "_NoState":
        return self


class _Optimizer(Trainer):
    """The `params` of its groups are given as modules, and become their switches."""

    _method: ClassVar[Method]

    def __init__(self, modules: Modules, **defaults: Any) -> None:
        self._learners, self._ties = {}, {}
        self._states: dict[object, State] = {}
        super().__init__([modules] if isinstance(modules, torch.nn.Module) else modules, defaults)

    @property
    def state(self) -> Any:
        return _NoState() if self._states else vars(self)["state"]

    @state.setter
    def state(self, state: dict[Any, Any]) -> None:
        if self._states and not isinstance(state, _NoState):
            _NoState().refuse()
        self.__dict__["state"] = state

    def _terms(self, group: Group, number: int) -> Terms:
        raise NotImplementedError

    def _needs_number(self, group: Group) -> bool:
        """Whether the terms depend on the step's number."""
        return False

    def __getstate__(self) -> dict[str, Any]:
        own = {"_learners": self._learners, "_ties": {}, "_states": self._states}
        return {**super().__getstate__(), **own, "state": vars(self)["state"]}

    def __setstate__(self, state: dict[str, Any]) -> None:
        if (piles := state.pop("_piles", None)) is not None:  # As release 0.3.0 pickled it.
            learners = {each.module.table_switch: each.module for each in piles.values()}
            state |= {"_learners": learners, "_ties": {}}
            for group in state["param_groups"]:
                group["params"] = [piles[each].module.table_switch for each in group["params"]]
        super().__setstate__(state)
        self._states = {identity(each.table): each for each in self._states.values()}

    def add_param_group(self, param_group: Group) -> None:
        """Its "params" are modules."""
        for name, default in self.defaults.items():
            value = param_group.get(name, default)
            if name == "betas" and not (len(value) == 2 and all(0 <= each < 1 for each in value)):
                raise ValueError(f"betas must be two numbers from 0 to below 1, not {value}")
            if name != "betas" and not value >= 0:
                raise ValueError(f"{name} must be 0 or more, not {value}")
        _refuse_other_options(param_group)
        learners = {each.table_switch: each for each in _learners_in(param_group["params"])}
        taken = {identity(table) for each in self._members() for table in each.tables}
        for each in learners.values():
            for table in each._learning_tables():
                if identity(table) in taken:
                    raise ValueError(f"{named(table)} appears in more than one parameter group")
                self._state_of(table)
        self._learners.update(learners)
        super().add_param_group({**param_group, "params": list(learners)})

    def _state_of(self, table: Rows) -> Optional[State]:
        if self._method == Method.SGD:
            return None
        if (key := identity(table)) not in self._states:
            if isinstance(table, Table) and not has_whole_rows(table):
                raise ValueError(
                    f"the rows of {table!r} span blocks, so they can't change together with a "
                    "state: use SGD, or rows of at most 4096 bytes in a table made by `store`"
                )
            self._states[key] = state_for(table, self._method)
        return self._states[key]

    def _states_in(self, learner: Learner) -> list[Optional[State]]:
        """For each table. As in PyTorch, one that is frozen keeps the state that it had here."""
        for table in learner._learning_tables():
            self._state_of(table)
        return [self._states.get(identity(table)) for table in learner.tables]

    def _loads_for(self, learner: Learner, tables: dict[int, Saved]) -> list[tuple[State, Saved]]:
        """Raises unless each of the module's tables would get the state that it was saved with."""
        states, loads = self._states_in(learner), []
        if not tables and not any(states):
            return []
        if not tables or not tables.keys() <= set(range(len(states))) or self._method == Method.SGD:
            _refuse_state(learner.tables[0])
        for place, (table, state) in enumerate(zip(learner.tables, states)):
            if not (saved := tables.get(place)) and state is not None and state.count[0] != 0:
                _refuse_state(table)
            if saved and can_learn(table) and (state := self._state_of(table)) is not None:
                if not state.fits(saved):
                    _refuse_state(table)
                loads += [(state, saved)] if state.needs_load(saved) else []
        return loads

    def _members(self) -> Iterator[Learner]:
        return (self._learners[each] for group in self.param_groups for each in group["params"])

    def step(self, closure: Optional[Callable[[], Any]] = None) -> Any:
        """Returns once the step is stored: under DistributedDataParallel, by every rank."""
        with torch.enable_grad():
            loss = None if closure is None else closure()
        self._step()
        return loss

    @outside_graphs
    def _step(self) -> None:
        check_step(self)
        for each in self._learners.values():  # One may have been thawed, or given another table.
            each._require_all_to_learn()
        piles = [pile for group in self.param_groups for pile in _piles_in(group)]
        carry_out(list(dict.fromkeys(each.ranks for each in piles)), self._plan)
        for pile in piles:
            pile.was_stepped = not pile.is_zero

    def _plan(self, ranks: Optional[Ranks]) -> Plan:
        """For the tables that these ranks share, or else for those that this process steps."""
        self._require_own_tables()
        parts = []
        for group in self.param_groups:
            _refuse_other_options(group)
            piles = [each for each in _piles_in(group) if each.ranks == ranks]
            _require_fresh(piles)
            gradients = summed(each for pile in piles for each in pile.gradients())
            parts += [(group, each, self._state_of(each.rule.table)) for each in gradients]
        self._require_thawed()
        numbered = [state for group, _, state in parts if state and self._needs_number(group)]
        counts = counts_of(numbered)
        plan = Plan([], [state for _, _, state in parts if state], {})
        for group, gradient, state in parts:
            terms = self._terms(group, 1 + (counts.get(state, 0) if state else 0))
            if state:
                state.make_room(int(gradient.ids.max(initial=-1)) + 1)
            rows = state.rows if state else None
            plan.steps.append(gradient.step()._replace(terms=terms, state=rows))
            plan.settings[identity(gradient.rule.table)] = self._terms(group, 1)
        return plan

    def _require_own_tables(self) -> None:
        for switch, learner in self._learners.items():
            pile, own = pile_in(switch) or Pile(), set(map(identity, learner.tables))
            for table in (each.rule.table for each in pile.own + pile.share):
                if identity(table) not in own:
                    raise RuntimeError(
                        f"a module has a gradient of {named(table)}, which is not its table: run "
                        "the backward pass through the module that is to learn"
                    )

    def _require_thawed(self) -> None:
        frozen = [each for each in self._learners.values() if not each._is_thawed()]
        if not frozen:
            return
        thawed = filter(None, (pile_in(each) for each in self._learners if each.requires_grad))
        due = {identity(each.rule.table) for pile in thawed for each in pile.gradients()}
        for table in (table for each in frozen for table in each.tables if identity(table) in due):
            raise RuntimeError(
                f"one of this optimizer's modules freezes {named(table)}, and another trains it: "
                "freeze both, or leave the frozen one out of the optimizer"
            )

    def _hooks_lock(self) -> Any:
        """For hooks that last one call, so that they stand nearest to it whatever is registered."""
        return self.__dict__.setdefault("_lock", threading.RLock())

    def state_dict(self) -> dict[str, Any]:
        """It has views of the tables' states, as PyTorch's has the states themselves."""
        def add_tables(_: object, saved: dict[str, Any]) -> dict[str, Any]:
            for place, learner in enumerate(self._members()):
                if any(states := self._states_in(learner)):
                    saved["state"][place] = {"tables": _views_of(states)}
            return saved

        with self._hooks_lock(), self.register_state_dict_post_hook(add_tables, prepend=True):
            saved: dict[str, Any] = super().state_dict()
        return saved

    def load_state_dict(self, state_dict: dict[str, Any]) -> None:
        """A table's state is replaced for all who train it."""
        loads: list[tuple[State, Saved]] = []

        def take_tables(_: object, given: dict[str, Any]) -> dict[str, Any]:
            places = (each for group in given["param_groups"] for each in group["params"])
            for place, learner in zip(places, self._members()):
                tables = _saved_tables(given["state"], place, learner)
                loads.extend(self._loads_for(learner, tables))
            return {**given, "state": {}}

        def load_tables(_: object) -> None:
            with writing_in_parts(), one_step(open_for_writes(state.table for state, _ in loads)):
                for state, saved in loads:
                    state.load_views(saved)

        with self._hooks_lock(), self.register_load_state_dict_pre_hook(take_tables):
            with self.register_load_state_dict_post_hook(load_tables, prepend=True):
                super().load_state_dict(state_dict)


class SGD(_Optimizer):
    """Like torch.optim.SGD, for the tables in these modules. They must have no `lr` of their own.

    A step changes only the rows that were looked up, at their servers, and is stored when it
    returns. The modules' other parameters need an optimizer of PyTorch's.

    What follows holds for all four optimizers. Concurrent steps leave each row as some serial order
    of them would. After WRITE_UNKNOWN any of a step's rows may have taken it, and after any other
    fairfetch.Error none has, in any rank. 16-bit tables have their gradients and state in float32,
    and a step rounds their weights once, to the nearest.

    The tables' gradient is the `grad` of the module's `table_switch`, and can be cleared, copied,
    scaled, clipped and measured, also in hooks. What needs the rows that weren't looked up raises,
    such as adding noise or taking a slice. After `create_graph=True`, measure its `detach()`.
    PyTorch's optimizers never clear it, so a step raises if only theirs has been cleared since the
    last. The "params" of a group are modules.

    A rule's state and its count of steps are in the region .state/ID.RULE, which all the tenant's
    optimizers of that kind share. It grows with the table, goes when that is deleted or replaced,
    and can't be renamed. It needs rows that each lie in one block. Padding can double its size, and
    it takes at least 3% of the table's. If the table was stored with `optimizer=`, the region has
    only the count, and once it is deleted the next optimizer starts afresh with a separate state. A
    lost block of such a table gets fresh states when its rows are written, so load the optimizer's
    checkpoint after the module's.

    The state is not in `optimizer.state`, and a change to that raises. An ndarray in place of a
    table takes the same steps in place, with no lock. Its state is the optimizer's own, which
    forked processes share.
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

    def _needs_number(self, group: Group) -> bool:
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

    def _needs_number(self, group: Group) -> bool:
        return True
