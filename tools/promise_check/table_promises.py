"""The promises about trained tables. training.h and restoring.h say what their records mean."""
import numpy as np

from calls import answered, may_apply, registers, shown, shown_by_reason
from counters import Counters, Timeline, is_torn, wrong_counts
from record import (IN_BAG, OK, POOLED, RESTORED, RESTORED_STATES, STATES, STEPPED, TWINS, Array,
                    History)

ROW_BITS = 28  # An amount and its square make one number, with the amount in the low bits.


def steps(history: History) -> list[str]:
    """A row has every acknowledged step, and any that are in doubt, whole and once each.

    A key has one row, since a second would have taken some of its steps.
    """
    return wrong_counts(history, STEPPED)


def states(history: History) -> list[str]:
    """A state has the same steps as its row, and all that an earlier read of the row has shown."""
    calls = history.calls
    counters = Counters(history, np.isin(calls["space"], (STEPPED, STATES))
                        & (may_apply(calls) | answered(calls)))
    value, block = counters.calls["value"], counters.calls["block"]
    of_states, of_rows = (answered(counters.calls) & (counters.calls["space"] == space)
                          for space in (STATES, STEPPED))
    squares = value * value
    found = counters.violations(of_states, squares)

    # What the row has shown beyond the acknowledged steps, the state has at least once too.
    lags = np.zeros(of_states.sum(), bool)
    for clock in counters.clocks():
        lags |= (value[of_states] + counters.sums_before(clock, of_states, value)
                 < counters.sums_before(clock, of_states, squares)
                 + counters.seen_before(clock, of_states, of_rows))
    found += shown_by_reason(history, {"behind its row": counters.index[of_states][lags]})

    rows = {block[each]: total for each, total in counters.audits(of_rows).items()}
    both = {each: total << ROW_BITS | rows[block[each]]
            for each, total in counters.audits(of_states).items() if block[each] in rows}
    return found + counters.wrong_audits(both, squares << np.uint64(ROW_BITS) | value)


def pooled_lookups(history: History) -> list[str]:
    """Each row in a sum is as fresh as one that is read by itself, and is counted once."""
    calls = history.calls
    sums = np.flatnonzero(calls["kind"] == POOLED)
    counters = Counters(history, (calls["space"] == STEPPED)
                        & (may_apply(calls) | answered(calls) | (calls["kind"] == IN_BAG)))
    members, amounts = counters.calls["kind"] == IN_BAG, counters.calls["value"]
    last = np.searchsorted(counters.index[members], sums)

    def by_bag(bounds: Array) -> Array:
        running = np.append(np.uint64(0), np.cumsum(bounds))
        return np.asarray(running[last] - running[last - calls["count"][sums]])

    value = calls["value"][sums]
    little, much = np.zeros((2, len(sums)), bool)
    for clock in counters.clocks():
        least = np.maximum(counters.sums_before(clock, members, amounts),
                           counters.seen_before(clock, members, answered(counters.calls)))
        little |= value < by_bag(least)
        much |= value > by_bag(counters.sums_begun(clock, members, amounts))
    torn = is_torn(value)
    return shown_by_reason(history, {"torn": sums[torn], "too little": sums[little],
                                     "too much": sums[much & ~torn]})


def snapshots(history: History) -> list[str]:
    """A step that succeeds is wholly in a snapshot or out of it. Twins differ only by others."""
    calls = history.calls
    in_doubt = (calls["space"] == STEPPED) & may_apply(calls) & (calls["status"] != OK)
    index = np.flatnonzero((calls["kind"] == TWINS) | in_doubt)
    calls = calls[index]
    value, twins = calls["value"], calls["kind"] == TWINS
    failed = Timeline(calls["block"], history.earliest[index], history.latest[index], ~twins, twins)
    most = np.where(calls["space"][twins] == STATES, failed.sums(value * value), failed.sums(value))
    return shown(history, index[twins][value[twins] > most])


def restores(history: History) -> list[str]:
    """Once a write or a restore has returned, no node reads an older row or state.

    Values recur, so a read is right if some write of its value had begun by its end, and had not
    been replaced by its start.
    """
    calls = history.calls
    index = np.flatnonzero(np.isin(calls["space"], (RESTORED, RESTORED_STATES))
                           & (may_apply(calls) | answered(calls)))
    index = index[np.argsort(registers(calls[index]), kind="stable")]
    calls = calls[index]
    value, is_write = calls["value"], may_apply(calls)
    groups = np.split(np.arange(len(index)), np.flatnonzero(np.diff(registers(calls))) + 1)
    wrong = np.zeros(len(index), bool)
    for start, end in history.clocks(index):
        for group in groups:
            writes, reads = group[is_write[group]], group[~is_write[group]]
            sure = writes[calls["status"][writes] == OK]
            # A new table's zeros are a write from before all others.
            began, ended = (np.append(-np.inf, times[writes]) for times in (start, end))
            replaced = np.where(start[sure] > ended[:, None], end[sure], np.inf).min(
                axis=1, initial=np.inf)
            fits = ((value[reads, None] == np.append(np.uint64(0), value[writes]))
                    & (began <= end[reads, None]) & (start[reads, None] <= replaced))
            wrong[reads] |= ~fits.any(axis=1)
    return shown(history, index[wrong])


TABLE_PROMISES = [steps, states, pooled_lookups, snapshots, restores]
