#!/usr/bin/python3
"""phase_report.py FOLDER: throughput, latency and shares in each phase, from packed evidence."""
import json
import sys
from collections import defaultdict
from pathlib import Path

import numpy as np

import job_report
import slice_report
from phases import HOT_SERVER, PHASES, RIVALS, SETTLE_S, kind_of
from record import OK, READ, SECOND, STATS, Array, entries_of, unpacked

Sample = dict[str, float]


class Evidence:
    def __init__(self, folder: Path) -> None:
        # By phase and label, then by node.
        self.clients: dict[tuple[str, str], dict[int, Array]] = defaultdict(dict)
        for path in folder.rglob("*-*.*.calls.xz"):
            node, name = path.name.split("-", 1)
            phase, label = name.split(".")[:2]
            self.clients[phase, label][int(node)] = entries_of(path)
        # By phase and role, then by id: the first sample and the last.
        self.daemons: dict[str, dict[str, dict[int, tuple[Sample, Sample]]]] = {}
        for path in folder.rglob("samples.txt.xz"):
            for phase, role, number, first, last in map(json.loads, unpacked(path).splitlines()):
                roles = self.daemons.setdefault(phase, defaultdict(dict))
                if first and last:
                    roles[role][number] = first, last

    def rates(self, phase: str, role: str, key: str) -> dict[int, float]:
        return {number: (last[key] - first[key]) / (last["s"] - first["s"])
                for number, (first, last) in self.daemons[phase][role].items()}

    def latencies_ms(self, phase: str, label: str) -> Array:
        """From the phase's first moment. A read that failed took for ever."""
        reads = [entries[(entries["kind"] == READ) & (entries["count"] == 1)]
                 for entries in self.clients[phase, label].values()]
        return np.concatenate([np.where(r["status"] == OK, r["end"] - r["start"], np.inf) / 1e6
                               for r in reads])


def latency(evidence: Evidence, phase: str, label: str) -> str:
    if not evidence.clients[phase, label]:
        return " " * 29
    times_ms = evidence.latencies_ms(phase, label)
    p50, p99 = np.percentile(times_ms, (50, 99), method="higher")
    figures = f"{len(times_ms):8}{p50:7.2f}{p99:7.2f}"
    kind = kind_of(phase)
    baseline = phase.removesuffix(kind) + PHASES[kind].baseline
    if not evidence.clients[baseline, label]:
        return figures + " " * 7
    off = np.percentile(evidence.latencies_ms(baseline, label), 99, method="higher")
    return figures + f"{p99 / off:7.2f}"


def settled_counts(entries: Array, field: str) -> Array:
    """A running count of blocks at each tenth of a second, once the phase has settled."""
    stats = entries[entries["kind"] == STATS]
    seconds = (stats["end"] - stats["start"][0]) / SECOND
    return np.interp(np.arange(SETTLE_S, seconds[-1] - 1, 0.1), seconds, np.cumsum(stats[field]))


def received(evidence: Evidence, phase: str, label: str) -> list[float]:
    counts = [settled_counts(e, "value") for e in evidence.clients[phase, label].values()]
    return [10 * (count[-1] - count[0]) / (len(count) - 1) for count in counts]


def describe_shares(evidence: Evidence, phase: str) -> str:
    rivals = evidence.clients[phase, "rival"]
    counts = [settled_counts(rivals[node], "count") for node in range(len(RIVALS))]
    table = np.array([count[:min(map(len, counts))] for count in counts])
    got_rate = 10 * (table[:, -1] - table[:, 0]).sum() / (table.shape[1] - 1)
    elsewhere = 1 - evidence.rates(phase, "server", "prefetches")[HOT_SERVER] / got_rate
    if elsewhere > 0.05:
        return (f"{phase}: PROBLEM: shares hold on one link, and other servers sent "
                f"{100 * elsewhere:.0f}% of the rivals' blocks. Run the phase repin first.")
    due = np.prod(RIVALS, axis=1)[:, None] / np.prod(RIVALS, axis=1).sum()

    def errors(steps: int) -> str:
        got = table[:, steps:] - table[:, :-steps]
        worst = np.abs(got / (due * got.sum(axis=0)) - 1).max(axis=1)
        return " ".join(f"{100 * error:.1f}" for error in worst)
    return (f"{phase}: each rival's share error in %: over the phase {errors(table.shape[1] - 1)}; "
            f"in its worst second {errors(10)}")


def describe_daemons(evidence: Evidence, phase: str, role: str) -> str:
    last = [samples[1] for samples in evidence.daemons[phase][role].values()]
    most = {key: max(sample[key] for sample in last) for key in last[0]}
    cores = list(evidence.rates(phase, role, "cpu_s").values())
    sent = (f", {max(evidence.rates(phase, role, 'bytes').values()):.0f} bytes/s"
            if role == "server" else "")
    return (f"{phase}, {role}: {100 * np.median(cores):.1f}% of a core at the median; at most "
            f"{100 * max(cores):.1f}%, {most['threads']} threads, {most['files']} files, "
            f"{most['resident_mib']:.0f} MiB{sent}")


def print_throughput(evidence: Evidence) -> None:
    print(f"{'':16}{'blocks/s from a server':>32}{'blocks/s to a':>24}{'servers, for a block':>24}"
          f"{'held up, %':>16}")
    print(f"{'':16}" + "".join(f"{title:>8}" for title in (
        "mean", "least", "most", "hot", "scan", "slowest", "flooder", "demand", "packets", "CPU µs",
        "mean", "hot")))
    for phase in evidence.daemons:
        sent, stolen = (evidence.rates(phase, "server", key) for key in ("blocks", "stolen_s"))
        scans = received(evidence, phase, "scan") or [0]
        figures = [np.mean(list(sent.values())), min(sent.values()), max(sent.values()),
                   sent[HOT_SERVER], np.mean(scans), min(scans),
                   sum(received(evidence, phase, "flooder"))]
        prefetches, packets, cpu_s = (
            sum(evidence.rates(phase, "server", key).values()) / max(sum(sent.values()), 1)
            for key in ("prefetches", "packets", "cpu_s"))
        print(f"{phase:16}" + "".join(f"{figure:8.0f}" for figure in figures)
              + f"{1 - prefetches:8.2f}{packets:8.2f}{1e6 * cpu_s:8.0f}"
              + f"{100 * np.mean(list(stolen.values())):8.1f}{100 * stolen[HOT_SERVER]:8.1f}")


def print_latency(evidence: Evidence) -> None:
    readers = {"probe": "probes of all", "bystander": "probes of the hot server",
               "scan": "scans' misses, 1 in 8"}
    print(f"{'ms':16}" + "".join(f"{title:>29}" for title in readers.values()))
    print(f"{'':16}" + f"{'reads':>8}{'p50':>7}{'p99':>7}{'ratio':>7}" * len(readers))
    for phase in evidence.daemons:
        print(f"{phase:16}" + "".join(latency(evidence, phase, label) for label in readers))


def main() -> None:
    evidence = Evidence(Path(sys.argv[1]))
    print_throughput(evidence)
    print_latency(evidence)
    job_report.print_pooled(evidence.clients)
    for phase, roles in evidence.daemons.items():
        if kind_of(phase) == "slices":
            slice_report.print_phase(Path(sys.argv[1]), phase, evidence.clients[phase, "rival"],
                                     evidence.clients[phase, "bystander"])
        elif evidence.clients[phase, "rival"]:
            print(describe_shares(evidence, phase))
        if phase in ("idle", "scans"):
            print(*(describe_daemons(evidence, phase, role) for role in sorted(roles)), sep="\n")


if __name__ == "__main__":
    main()
