"""Judges the phases that run jobs, pooling each kind's rounds: job times, and p99 against "off"."""
from collections import defaultdict
from itertools import product

import numpy as np

from phases import JOBS, PHASES, kind_of
from record import OK, READ, SECOND, STATS, Array

Clients = dict[tuple[str, str], dict[int, Array]]  # By phase and label, then by node.
JOB_READS = 100_000
# A batch that took less did not cross the network.
LEAST_WAIT_MS = 0.2


def job_seconds(entries: Array) -> float:
    reads = entries[(entries["kind"] == READ) & (entries["status"] == OK)]
    seconds = (reads["end"].max() - entries[entries["kind"] == STATS]["start"][0]) / SECOND
    return float(JOB_READS * seconds / reads["count"].sum())


def waits_ms(entries: Array, label: str) -> Array:
    reads_rows = label in ("sample", "lookups")
    reads = entries[(entries["kind"] == READ) & (reads_rows | (entries["count"] == 1))]
    waits = np.where(reads["status"] == OK, reads["end"] - reads["start"], np.inf) / 1e6
    return np.asarray(waits[waits > LEAST_WAIT_MS] if reads_rows else waits)


def print_pooled(clients: Clients) -> None:
    waits: dict[tuple[str, str], list[Array]] = defaultdict(list)
    times: dict[tuple[str, str], list[list[float]]] = defaultdict(list)
    for (phase, label), nodes in sorted(clients.items()):
        if not nodes:
            continue
        key = kind_of(phase), label
        if label in (*JOBS, "probe", "bystander", "scan") and key[0] != "slices":
            waits[key] += [waits_ms(entries, label) for entries in nodes.values()]
        if label in JOBS:
            times[key].append([job_seconds(entries) for entries in nodes.values()])
    print(f"{'all rounds, ms':26}" + "".join(f"{title:>8}" for title in (
        "waits", "p50", "p99", "p99.9", "longest", "ratio"))
          + f"  s for {JOB_READS} reads in each round: geometric mean (worst job)")
    for kind, label in product(PHASES, sorted({label for _, label in waits})):
        pooled, off = (np.concatenate([np.empty(0), *waits.get((each, label), [])])
                       for each in (kind, PHASES[kind].baseline))
        if len(pooled) == 0:
            continue
        tails = np.percentile(pooled, (50, 99, 99.9, 100), method="higher")
        ratio = f"{tails[1] / np.percentile(off, 99, method='higher'):8.2f}" if len(off) else ""
        rounds = [f"{np.exp(np.mean(np.log(each))):.1f} ({max(each):.1f})"
                  for each in times[kind, label]]
        print(f"{kind:16}{label:10}{len(pooled):8}" + "".join(f"{ms:8.1f}" for ms in tails)
              + f"{ratio:8}  " + ", ".join(rounds))
