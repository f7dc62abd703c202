"""Carries out an optimizer's step: all that can refuse it comes first, in every rank."""

import functools
from typing import Any, Callable, NamedTuple, Optional

from fairfetch._tables.row_steps import (
    Step, Write, by_job, require_finite, tables_of, take, write_as_one,
)
from fairfetch._tables.state import identity
from fairfetch._tables.step_abi import Terms
from fairfetch._torch.joint_steps import Ranks, require_agreement
from fairfetch._torch.optimizer_state import State
from fairfetch._torch.state_tensors import note_change
from fairfetch.table import Table, gather, update


class Plan(NamedTuple):
    steps: list[Step]
    counted: list[State]  # Those that count the step.
    settings: dict[object, Terms]  # Each table's terms, as for a first step.


def counts_of(states: list[State]) -> dict[State, int]:
    counts = {each: each.count for each in states}
    for group in by_job((each.count, each) for each in states if isinstance(each.count, Table)):
        found = gather(((count, [0]) for count, _ in group), will_change=True)
        counts.update(zip((each for _, each in group), found))
    return {state: int(count[0]) for state, count in counts.items()}


def _count(states: list[State]) -> None:
    adds = ((x.count, 0, 1) for x in states if isinstance(x.count, Table))
    for group in by_job(adds):
        update(group, adds=True)
    for each in states:
        if not isinstance(each.count, Table):
            each.count[0] += 1


def _store(plan: Plan) -> None:
    counting: list[Write] = [functools.partial(_count, plan.counted)] if plan.counted else []
    write_as_one(tables_of(plan.steps), [functools.partial(take, plan.steps), *counting])


def _reports(ranks: Optional[Ranks], plan: Plan) -> list[Any]:
    numbered = {identity(each.table): each.terms for each in plan.steps}
    return [] if ranks is None else ranks.tell_all((plan.settings, numbered))


def _agreed(ranks: Optional[Ranks], plan: Plan, reports: list[Any]) -> Write:
    if ranks is None:
        return functools.partial(_store, plan)
    for failure in (each for each in reports if isinstance(each, Exception)):
        raise failure
    require_agreement([settings for settings, _ in reports])
    _, numbered = reports[0]  # Another trainer's step may have come between the ranks' reads.
    own = plan._replace(
        steps=[each._replace(terms=numbered[identity(each.table)]) for each in plan.steps],
        counted=plan.counted if ranks.group.rank() == 0 else [],
    )
    tables = [each.table for each in own.steps]
    return functools.partial(ranks.store, tables, functools.partial(_store, own))


def carry_out(sharers: list[Optional[Ranks]], plan_for: Callable[[Optional[Ranks]], Plan]) -> None:
    """Takes all the groups of ranks that share some of the tables, and None for this process."""
    groups = [each for each in sharers if each is not None]
    try:
        plans = list(map(plan_for, sharers))
        steps = [each for plan in plans for each in plan.steps]
        if groups:  # Otherwise `take` sees them all.
            require_finite(steps)
    except Exception as error:
        for ranks in groups:
            failure = RuntimeError(f"rank {ranks.group.rank()} failed to begin a step: {error}")
            ranks.tell_all(failure)
        if groups:  # Of one type in all ranks, so that they handle it alike.
            raise failure from error
        raise
    reports = list(map(_reports, sharers, plans))
    note_change(tables_of(steps))
    write_as_one(tables_of(steps), list(map(_agreed, sharers, plans, reports)))
