"""One function for each promise. Each returns its violations, in words."""
import re
from collections.abc import Callable, Sequence
from signal import SIGBUS

import numpy as np

from calls import SHOWN, answered, may_apply, registers, shown
from counters import wrong_counts
from record import (AUDIT, CALL, CONTROL, COUNTERS, FRESH, FULL, HINTED, KEPT, LOST, MODEL, NAMES,
                    NOT_FOUND, OK, PENDING, POOLED, READ, RESTORE, ROWS, SEALED, SEALED_SUMS,
                    SEALED_VALUE, SECOND, SHARED, SHARED_HIT, STEPPED, TABLE_SPACES, TICK, TIMEOUT,
                    TWINS, UNAVAILABLE, UNKNOWN, WORKER, WRITE, Array, History, is_client)
from table_promises import TABLE_PROMISES

# What a call may take beyond its deadline, on a busy host.
GRACE_NS = SECOND
# A fault lasts this long at most, but for those named.
FAULT_S = 4
LONGER_FAULTS_S = {"long_pause": 36, "rolling_restart": 30, "short_absence": 6, "long_absence": 7,
                   "loss_in_an_absence": 6}
# The faults that must fail no call.
OF_ONE_SERVER = r"(?!slow_link)\S+ server on \S+|rolling_restart every server"


class Values:
    """Groups each written value's write with its reads. Every write has a value of its own."""

    def __init__(self, history: History) -> None:
        calls = history.calls
        writes = may_apply(calls)
        others = SEALED, FRESH, COUNTERS, MODEL, KEPT, *TABLE_SPACES
        chosen = np.flatnonzero((writes | answered(calls)) & ~np.isin(calls["space"], others))
        register = registers(calls[chosen])
        order = np.lexsort((~writes[chosen], calls["value"][chosen], register))
        self.index = chosen[order]  # By register and value, with the write first.
        self.calls = calls[self.index]
        register, value = register[order], self.calls["value"]
        is_first = np.append(True, (register[1:] != register[:-1]) | (value[1:] != value[:-1]))
        self.first = np.flatnonzero(is_first[:len(value)])
        self.group = np.cumsum(is_first[:len(value)]) - 1
        self.register = register[self.first]

    def violations(self, start: Array, end: Array) -> list[tuple[int, int, int, int]]:
        """Finds pairs of values of which each must come before the other.

        Value A precedes B if some call of A ended before some call of B began. With unique values,
        a register is linearizable exactly if no two values precede each other, and no read ends
        before its write begins (Gibbons and Korach's zones). Returns those four calls.
        """
        end = np.where(self.calls["status"] == OK, end, np.inf)
        first_end = np.minimum.reduceat(end, self.first)
        first_end[self.calls["value"][self.first] == 0] = -np.inf
        last_start = np.maximum.reduceat(start, self.first)
        order = np.lexsort((first_end, self.register))
        found = []
        for groups in np.split(order, np.flatnonzero(np.diff(self.register[order])) + 1):
            ends, starts = first_end[groups], last_start[groups]
            before = np.minimum(np.searchsorted(ends, starts), np.arange(len(groups)))
            latest = np.append(-np.inf, np.maximum.accumulate(starts))[before]
            for new in np.flatnonzero(latest > ends)[:1]:
                old = np.argmax(starts[:before[new]])
                found.append(self.witnesses(groups[old], start, end)
                             + self.witnesses(groups[new], start, end))
        return found

    def witnesses(self, group: int, start: Array, end: Array) -> tuple[int, int]:
        members = np.arange(*np.searchsorted(self.group, (group, group + 1)))
        return (self.index[members[np.argmin(end[members])]],
                self.index[members[np.argmax(start[members])]])


def linearizable(history: History) -> list[str]:
    """Blocks, rows and names are registers. No write is lost, torn, misplaced or applied twice."""
    values = Values(history)
    start, end = history.earliest[values.index], history.latest[values.index]
    write = values.first[values.group]
    written = values.calls["kind"][write] == WRITE
    wrong = np.where(written, end < start[write], values.calls["value"] != 0)
    found = [f"not written, refused, or written later: {text}"
             for text in shown(history, values.index[wrong])]
    cycles = [each for clock in history.clocks(values.index) for each in values.violations(*clock)]
    found += ["; ".join(map(history.describe, dict.fromkeys(calls))) for calls in cycles[:SHOWN]]
    return found + ([f"and {len(cycles) - SHOWN} more"] if len(cycles) > SHOWN else [])


def adds(history: History) -> list[str]:
    """A counter holds every acknowledged add, and any that are in doubt, whole and once each."""
    return wrong_counts(history, COUNTERS)


def fixed_content(history: History) -> list[str]:
    """A sealed region reads as it was loaded, even once it is replaced, and a new one as zeros.

    A private region holds just what its byte ranges were given, in the order given.
    """
    calls = history.calls
    known = SEALED, KEPT, MODEL, SEALED_SUMS
    wrong = ((np.isin(calls["space"], known) & (calls["value"] != SEALED_VALUE))
             | ((calls["space"] == FRESH) & (calls["value"] != 0)))
    return shown(history, answered(calls) & wrong)


def nothing_lost(history: History) -> list[str]:
    """With one loss at a time, no region vanishes, and no call reports lost or corrupt data.

    Nor does a handle become invalid or lose its rights, or a forked worker crash.
    """
    calls = history.calls
    is_block = np.isin(calls["kind"], (READ, WRITE, AUDIT)) & (calls["space"] != NAMES)
    vanished = is_block & (calls["status"] == NOT_FOUND)
    usual = (OK, PENDING, NOT_FOUND, FULL, UNAVAILABLE, TIMEOUT, UNKNOWN)
    return shown(history, vanished | ~np.isin(calls["status"], usual))


def deadlines(history: History) -> list[str]:
    """Every call returns by its deadline, not counting time for which its process stood still."""
    late = []
    for process in (process for host in history.hosts for process in host.processes):
        ticks = process[process["kind"] == TICK]
        ran = np.cumsum(np.minimum(ticks["end"] - ticks["start"], SECOND // 2))
        end = np.where(process["end"] == 0, np.inf, process["end"])
        taken = np.zeros(len(process))
        if len(ticks):
            taken = (np.interp(end, ticks["end"], ran)
                     - np.interp(process["start"], ticks["end"], ran))
        # Publishing a name is many calls, and so is a folded entry.
        single = np.isin(process["kind"], (READ, WRITE, AUDIT, CALL, CONTROL))
        is_name = process["space"] == NAMES
        single &= (process["count"] == 1) & ~(is_name & (process["kind"] == WRITE))
        # A call on byte ranges has an entry of its own, beside those of its cells.
        single &= ~np.isin(process["space"], (ROWS, COUNTERS, MODEL, KEPT, *TABLE_SPACES))
        timeouts = 1 + np.where(process["kind"] == CALL, process["block"], 0).astype("i8")
        late.append(single & (taken > timeouts * history.deadline_ns + GRACE_NS))
    return shown(history, np.concatenate(late))


def recovery(history: History) -> list[str]:
    """Once faults end, every block can be read, copies are restored, and no daemon has died."""
    calls = history.calls
    audit = calls["kind"] == AUDIT
    lasting = SHARED, ROWS, COUNTERS, *TABLE_SPACES
    used = (calls["kind"] == WRITE) & np.isin(calls["space"], lasting)
    missed = np.setdiff1d(registers(calls[used]), registers(calls[audit]))
    return (shown(history, audit & (calls["status"] != OK))
            + ([f"{len(missed)} written blocks were not audited"] if len(missed) else [])
            + [text for _, text in history.notes if text.startswith("PROBLEM")])


def fault_periods(history: History,
                  kind: str = OF_ONE_SERVER) -> tuple[list[tuple[float, float]], ...]:
    """Those in which one fault of this kind is alone, and the others."""
    faults = [(time, time + SECOND * LONGER_FAULTS_S.get(text.split()[1], FAULT_S), text)
              for time, text in history.distinct_notes() if re.match(r"FAULT (?!none)", text)]
    lone, others = list[tuple[float, float]](), list[tuple[float, float]]()
    for start, end, text in faults:
        overlapping = sum(other[0] < end and start < other[1] for other in faults)
        is_lone = overlapping == 1 and re.fullmatch(f"FAULT (?:{kind})", text)
        (lone if is_lone else others).append((start, end))
    return lone, others


def end_of_faults(history: History) -> float:
    return max((time for time, text in history.notes if text == "FAULT none"), default=np.inf)


def failures(history: History, periods: list[tuple[float, float]], *allowed: int) -> list[str]:
    """The reads and writes that failed, of those whose whole time lay in one of the periods."""
    calls = history.calls
    failed = np.flatnonzero(np.isin(calls["kind"], (READ, WRITE)) & (calls["space"] != NAMES)
                            & ~np.isin(calls["status"], (OK, PENDING, *allowed)))
    began = history.earliest[failed]
    during = np.zeros(len(failed), bool)
    for start, end in periods:
        during |= (start - SECOND / 20 < began) & (began < end - history.deadline_ns)
    return shown(history, failed[during])


def failover(history: History) -> list[str]:
    """One server that fails, or that peers or agents can't reach, delays calls and fails none."""
    return failures(history, fault_periods(history)[0])


def reattachment(history: History) -> list[str]:
    """An agent that is back at once fails no call, though a crash leaves writes in doubt.

    And once all faults have ended, every handle works, however long its agent was away.
    """
    crashes, stops = (fault_periods(history, rf"{fault} (agent on \S+|every agent)")[0]
                      for fault in ("bounce", "restart"))
    return (failures(history, crashes, UNKNOWN) + failures(history, stops)
            + failures(history, [(end_of_faults(history), np.inf)]))


def workers(history: History) -> list[str]:
    """Forked workers share their parent's cache. Their calls are held to all the other promises."""
    if not np.any(history.calls["kind"] == WORKER) or np.any(history.calls["kind"] == SHARED_HIT):
        return []
    return ["no worker found a block that its parent had read"]


def hints(history: History) -> list[str]:
    """Hints may be dropped, but once faults end they arrive again, in every job that has lasted."""
    stuck = []
    for host in (host for host in history.hosts if host.paging):
        for process in host.processes:
            late = process[host.earliest(process["start"]) > end_of_faults(history)]
            writes = late[late["kind"] == WRITE]
            if is_client(process) and SHARED in writes["space"] and HINTED not in late["kind"]:
                stuck.append(f"no run of hints has arrived on {host.name} since the last fault")
    return stuck


def paging(history: History) -> list[str]:
    """A program that pages gets the right bytes. Or it is refused, or gets SIGBUS, with a message.

    That takes more than one server's fault, within the 10 s for which `fairfetch run` waits.
    """
    excuses = fault_periods(history)[1]
    found = []
    for host in history.hosts:
        for run in host.paging:
            end = host.latest(np.array([run.end_ns]))[0]
            said_why = {1: "", 128 + SIGBUS: "far memory is out of reach"}.get(run.status)
            excused = (said_why is not None and run.message and said_why in run.message
                       and any(first < end < last + 11 * SECOND for first, last in excuses))
            if (run.status != 0 or run.pages == 0) and not excused:
                found.append(f"{run.memory} on {host.name} ended with {run.status} at "
                             f"{(end - history.origin) / SECOND:.1f}: {run.message}")
    return found


def relays_ran(history: History) -> list[str]:
    """No promise: a run with a crowd is void unless relays served it around each server's fault."""
    if not history.has_crowd:
        return []
    periods = [(-np.inf, np.inf)] + [(start - 2 * SECOND, end)
                                     for start, end in fault_periods(history)[0]]
    return [f"no block was relayed from {(start - history.origin) / SECOND:.1f}"
            for start, end in periods if history.relayed(start, end) == 0]


def faults_ran(history: History) -> list[str]:
    """No promise: a run is void if a host could not inject one of its faults."""
    return [text for _, text in history.notes if text.startswith("BOTCHED")]


def tables_ran(history: History) -> list[str]:
    """No promise: a run that trains tables is void unless it also pools, saves and restores."""
    done = history.calls[history.calls["status"] == OK]
    kinds = {"pooled lookup": POOLED, "snapshot": TWINS, "restore": RESTORE}
    trains = np.any((done["space"] == STEPPED) & (done["kind"] == WRITE))
    return [f"no {words} was checked" for words, kind in kinds.items()
            if trains and kind not in done["kind"]]


def losses_ran(history: History) -> list[str]:
    """No promise: a run that loses two servers is void unless rows were then reported as lost."""
    calls = history.calls[history.calls["status"] == LOST]
    return [f"no {words} met a lost block"
            for words, kind, space in (("gather", READ, ROWS), ("scatter", WRITE, ROWS),
                                       ("add", WRITE, COUNTERS))
            if not np.any((calls["kind"] == kind) & (calls["space"] == space))]


def promises_for(history: History) -> Sequence[Callable[[History], list[str]]]:
    """After two losses at once, data may be gone. No answer may be wrong even then."""
    always = [linearizable, adds, fixed_content, *TABLE_PROMISES, deadlines, faults_ran, tables_ran]
    if any(text.startswith("FAULT lose_two") for _, text in history.notes):
        return always + [losses_ran]
    return always + [nothing_lost, recovery, failover, reattachment, workers, hints, paging,
                     relays_ran]
