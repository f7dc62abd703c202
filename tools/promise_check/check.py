#!/usr/bin/python3
"""check.py FOLDER: checks the hosts' packed evidence. Exits 0 only if every promise held."""
import sys
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

from promises import promises_for
from record import (AUDIT, CALL, CHECKPOINT, CONTROL, COUNTERS, KEPT, MODEL, OK, POOLED, READ,
                    RESTORE, RESTORED, ROWS, SEALED, SEALED_SUMS, SECOND, SHARED, SHARED_HIT,
                    SNAPSHOT, STATES, STATS, STATUSES, STEPPED, TWINS, WORKER, WRITE, Array,
                    History, is_client, load)

# The table's columns. A batch of rows may be of thousands.
COLUMNS = {"read": (READ, [SHARED]), "write": (WRITE, [SHARED]), "gather": (READ, [ROWS, COUNTERS]),
           "scatter": (WRITE, [ROWS]), "add": (WRITE, [COUNTERS]),
           "step": (WRITE, [STEPPED]), "sealed": (READ, [SEALED])}


def counted(statuses: Array) -> str:
    return ", ".join(f"{count} {STATUSES[status]}"
                     for status, count in enumerate(np.bincount(statuses)) if count)


def summarise(history: History) -> None:
    calls = history.calls
    for name, kind in (("reads", READ), ("writes", WRITE), ("audits", AUDIT), ("other calls", CALL),
                       ("control calls", CONTROL), ("snapshots", SNAPSHOT),
                       ("checkpoints", CHECKPOINT), ("restores", RESTORE)):
        chosen = calls[calls["kind"] == kind]
        slowest_ms = (chosen["end"] - chosen["start"])[chosen["count"] == 1].max(initial=0) / 1e6
        print(f"{chosen['count'].sum()} {name}, the slowest {slowest_ms:.0f} ms; "
              f"entries: {counted(chosen['status'])}")
    for name, space in (("rows", ROWS), ("counters", COUNTERS), ("private byte ranges", MODEL),
                        ("replaced versions", KEPT), ("stepped rows", STEPPED), ("states", STATES),
                        ("restored rows", RESTORED), ("sealed bags", SEALED_SUMS)):
        chosen = calls[(calls["space"] == space) & (calls["status"] == OK)]
        reads, writes = (chosen["count"][chosen["kind"] == kind].sum() for kind in (READ, WRITE))
        print(f"of those, {reads} reads and {writes} writes of {name} succeeded")
    print(f"{np.sum(calls['kind'] == POOLED)} pooled sums, and {np.sum(calls['kind'] == TWINS)} "
          "pairs of rows in snapshots")
    print(f"{np.sum(calls['kind'] == WORKER)} forked workers, of which "
          f"{np.sum(calls['kind'] == SHARED_HIT)} found their parent's block in the cache")
    stats = calls[calls["kind"] == STATS]
    print(f"{stats['value'].sum()} blocks fetched, {stats['count'].sum()} of them as prefetches")
    if history.has_crowd:
        print(f"{history.relayed(-np.inf, np.inf)} blocks relayed")
    runs = [run for host in history.hosts for run in host.paging]
    print(f"{sum(run.pages for run in runs)} pages checked; runs by memory and exit status:",
          dict(sorted(Counter((run.memory, run.status) for run in runs).items())))
    done = calls["end"] != 0
    doubt = (history.latest - history.earliest - (calls["end"] - calls["start"]))[done] / 1e6
    print(f"order between hosts is in doubt for {np.median(doubt):.2f} ms at the median, "
          f"and {doubt.max():.2f} ms at most")


def describe_period(history: History, chosen: Array, start: float, end: float) -> str:
    seconds = (end - start) / SECOND
    calls = history.calls[chosen]
    taken_ms = np.maximum(calls["end"] - calls["start"], 0) / 1e6
    single = calls["count"] == 1
    groups = [single & (calls["kind"] == kind) & np.isin(calls["space"], spaces)
              for kind, spaces in COLUMNS.values()]
    slowest = "".join(f"{taken_ms[group].max(initial=0):8.0f}" for group in groups)
    p99 = np.percentile(taken_ms[groups[-1]], 99) if groups[-1].any() else 0
    fetched = calls["value"][calls["kind"] == STATS].sum() / seconds
    failed = np.any(groups, axis=0) & (calls["status"] != OK)
    return (f"{slowest}{p99:8.2f}{fetched:10.0f}{history.relayed(start, end) / seconds:10.0f}  "
            + counted(calls["status"][failed]))


def describe_faults(history: History) -> None:
    """The calls that ended between each note and the next, but for the hosts that it names."""
    print(f"{'at s':>7} {'':44}{'slowest, ms':>56}{'p99':>8}{'fetched':>10}{'relayed':>10}")
    print(f"{'':52}" + "".join(f"{title:>8}" for title in [*COLUMNS, "sealed"])
          + f"{'a second':>10}{'a second':>10}  errors")
    notes = history.distinct_notes()
    # A call that a fault holds up may have begun before it.
    ended = np.where(np.isfinite(history.latest), history.latest, history.earliest)
    order = np.argsort(ended)
    # Forked workers are killed and paused all the time.
    order = order[np.concatenate([np.full(len(process), is_client(process))
                                  for host in history.hosts for process in host.processes])[order]]
    times = [time for time, _ in notes] + [ended.max()]
    bounds = np.searchsorted(ended[order], times)
    for i, (time, text) in enumerate(notes):
        hit = [n for n, host in enumerate(history.hosts) if host.name in text.split()]
        chosen = order[bounds[i]:bounds[i + 1]]
        chosen = chosen[~np.isin(history.calls["host"][chosen], hit)]
        print(f"{(time - history.origin) / SECOND:7.1f} {text.removeprefix('FAULT '):44}"
              + describe_period(history, chosen, times[i], times[i + 1]))


def main() -> int:
    history = load(Path(sys.argv[1]))
    describe_faults(history)
    summarise(history)
    promises = promises_for(history)
    with ThreadPoolExecutor() as threads:  # NumPy sorts without the GIL.
        checks = [threads.submit(promise, history) for promise in promises]
    found = [check.result() for check in checks]
    for promise, violations in zip(promises, found):
        verdict = "VIOLATED" if violations else "held"
        print(f"{promise.__name__}: {verdict}", *violations, sep="\n  ")
    return 1 if any(found) else 0


if __name__ == "__main__":
    sys.exit(main())
