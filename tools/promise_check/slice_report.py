"""Judges the phase "slices": p99 against its idle slices, and shares in any second."""
import json
from pathlib import Path

import numpy as np

from bare_tcp import ANSWER_BYTES
from phases import BASELINE, CONTROL, CYCLE_S, CYCLES, LOADED, RIVALS
from record import OK, READ, SECOND, STATS, Array, unpacked

STEPS = 100  # In a second.
# A flood looks every 10 ms, and clocks differ, so only after so many steps are all backlogged.
FIRST_STEP = 3


def began_ns(entries: Array) -> int:
    return int(entries[entries["kind"] == STATS]["start"][0])


def reads_of(entries: Array) -> Array:
    """When each was due and when it ended, in seconds of the phase. A failed one never did."""
    reads = entries[entries["kind"] == READ]
    ends = np.where(reads["status"] == OK, reads["end"], np.inf)
    return np.asarray((np.column_stack([reads["start"], ends]) - began_ns(entries)) / SECOND)


def describe_waits(name: str, reads: Array) -> str:
    into_s = reads[:, 0] % CYCLE_S
    off, on, control = (1000 * np.diff(reads[(start <= into_s) & (into_s < end)])
                        for start, end in (BASELINE, LOADED, CONTROL))
    p99 = [np.percentile(waits, 99) for waits in (off, on, control)]
    tails = "".join(f"{np.percentile(waits, part):7.1f}" for part in (50, 99, 99.9, 100)
                    for waits in (off, on))
    return (f"{name:16}{len(on):7}{p99[1] / p99[0]:7.2f}{p99[2] / p99[0]:8.2f}{tails}"
            f"{off.mean():7.2f}{on.mean():7.2f}")


def describe_shares(rivals: dict[int, Array], reads: Array) -> str:
    steps = np.arange(FIRST_STEP, LOADED[1] * STEPS + 1)
    times_s = steps / STEPS + CYCLE_S * np.arange(CYCLES)[:, None]

    def counts(entries: Array) -> Array:
        stats = entries[entries["kind"] == STATS]
        return np.interp(times_s, (stats["end"] - began_ns(entries)) / SECOND,
                         np.cumsum(stats["count"]))
    table = np.array([counts(rivals[node]) for node in range(len(RIVALS))])
    got = table[..., STEPS:] - table[..., :-STEPS]
    due = np.prod(RIVALS, axis=1)[:, None, None] / np.prod(RIVALS, axis=1).sum()
    worst = np.abs(got / (due * got.sum(axis=0)) - 1).max(axis=(1, 2))
    blocks = got[..., -1].sum(axis=0) + len(reads) / (CYCLE_S * CYCLES)
    return (f"share error in each rival's worst second, %: {np.round(100 * worst, 1)}; "
            f"Mb/s in each slice's last second: {np.round(blocks * ANSWER_BYTES * 8 / 1e6)}")


def print_phase(folder: Path, phase: str, rivals: dict[int, Array],
                probes: dict[int, Array]) -> None:
    reads = np.concatenate([reads_of(entries) for entries in probes.values()])
    bare = np.concatenate([json.loads(unpacked(path)) for path in folder.rglob(f"{phase}.bare.xz")])
    titles = "".join(f"{title:>14}" for title in ("p50", "p99", "p99.9", "longest", "mean"))
    print(f"{phase:16}{'reads':>7}{'ratio':>7}{'control':>8}{titles}  (ms: off, on)")
    print(describe_waits("probes", reads), describe_waits("bare TCP", bare),
          describe_shares(rivals, np.concatenate([reads, bare])), sep="\n")
