#!/usr/bin/python3
"""Turns `fairfetch bench --compare` results into tables and a chart.

Each job's figure is the median over all runs of a policy in the given files.
"""

import argparse
import json
from collections import Counter, defaultdict
from html import escape
from pathlib import Path
from statistics import geometric_mean, median
from typing import Any, Callable, Iterable

BASELINES = ("off", "readahead", "leap", "leap64")
POLICIES = (*BASELINES, "auto", "oracle")
# No history can predict these.
UNPREDICTABLE = ("walk", "hashed", "noise", "noise-tuning")
ROW_CLASSES = {"serve": "embedding rows", "train": "embedding rows",
               "sample": "graph rows", "walk": "graph rows"}
PEERS = ("memcached", "redis")

# For each job, how many times as fast fairfetch is as its best alternative, and which that is.
Contests = dict[str, tuple[float, str]]


class Runs:
    """Results by policy and job."""

    def __init__(self, files: Iterable[Path]) -> None:
        self.results: dict[tuple[str, str], list[dict[str, Any]]] = defaultdict(list)
        self.classes: dict[str, str] = {}
        for file in files:
            document = json.loads(file.read_text())
            for run in document.get("runs", [document]):
                if run["wrong_reads"] or run["errors"]:
                    raise SystemExit(f"{file}: a run had wrong reads or errors")
                for job in run["jobs"]:
                    self.results[run["prefetch"], job["name"]].append(job)
                    self.classes[job["name"]] = job["class"]
        self.jobs = list(self.classes)
        self.policies = [policy for policy in POLICIES if (policy, self.jobs[0]) in self.results]

    def get(self, policy: str, job: str, key: str = "seconds") -> float:
        return float(median(result[key] for result in self.results[policy, job]))

    def slowest(self, policy: str, job: str) -> float:
        return float(max(result["seconds"] for result in self.results[policy, job]))

    def best_baseline(self, job: str, key: str = "seconds") -> float:
        return min(self.get(policy, job, key) for policy in BASELINES if policy in self.policies)

    def ratio(self, policy: str, base: str, job: str, key: str = "seconds") -> float:
        """A base of "best" is the best baseline for that job."""
        below = self.best_baseline(job, key) if base == "best" else self.get(base, job, key)
        return self.get(policy, job, key) / below

    def mean_ratio(self, policy: str, base: str, jobs: list[str], key: str = "seconds") -> float:
        return geometric_mean(self.ratio(policy, base, job, key) for job in jobs)

    def groups(self) -> dict[str, list[str]]:
        by_class: dict[str, list[str]] = defaultdict(list)
        for job, name in self.classes.items():
            by_class[name].append(job)
        return {**by_class, "all": self.jobs}


def print_table(header: list[str], rows: Iterable[list[str]]) -> None:
    for row in (header, ["---"] * len(header), *rows):
        print("|".join(["", *row, ""]))
    print()


def print_jobs(runs: Runs) -> None:
    print_table(
        ["job, ms", *runs.policies, "auto's slowest", "auto's traffic"],
        ([job, *(f"{1000 * runs.get(policy, job):.0f}" for policy in runs.policies),
          f"{1000 * runs.slowest('auto', job):.0f}",
          f"{runs.ratio('auto', 'off', job, 'fetched_blocks'):.2f}"] for job in runs.jobs))


def print_classes(runs: Runs) -> None:
    others = runs.policies[1:]
    rows = [[name, *(f"{1 / runs.mean_ratio(policy, 'off', jobs):.2f}" for policy in others)]
            for name, jobs in runs.groups().items()]
    rows.append(["traffic", *(f"{runs.mean_ratio(policy, 'off', runs.jobs, 'fetched_blocks'):.2f}"
                              for policy in others)])
    print_table(["speed-up over off", *others], rows)


def print_targets(runs: Runs) -> None:
    def mean(base: str, key: str) -> str:
        return f"{runs.mean_ratio('auto', base, runs.jobs, key):.2f}"

    def worst(figure: Callable[[str], float], jobs: list[str]) -> str:
        return f"{max(map(figure, jobs)):.3g} ({max(jobs, key=figure)})" if jobs else "-"

    def predictor_us(job: str) -> float:
        accesses = runs.get("auto", job, "reads") + runs.get("auto", job, "writes")
        return 1e6 * runs.get("auto", job, "predictor_seconds") / accesses

    def predictor_percent(job: str) -> float:
        cache_bytes = 4096 * runs.get("auto", job, "cache_blocks")
        return 100 * runs.get("auto", job, "predictor_bytes") / cache_bytes

    unpredictable = [job for job in runs.jobs if job in UNPREDICTABLE]
    print_table(["auto", "target", "measured"], [
        ["time / leap", "0.5", mean("leap", "seconds")],
        ["stall / leap", "0.33", mean("leap", "stall_seconds")],
        ["stall / best baseline", "0.5", mean("best", "stall_seconds")],
        ["worst time / off", "1.03", worst(lambda job: runs.ratio("auto", "off", job), runs.jobs)],
        ["worst time / best", "1.1", worst(lambda job: runs.ratio("auto", "best", job), runs.jobs)],
        ["traffic", "1.25", mean("off", "fetched_blocks")],
        ["traffic, unpredictable", "1.05",
         worst(lambda job: runs.ratio("auto", "off", job, "fetched_blocks"), unpredictable)],
        ["worst demand p99 / off", "1.5",
         worst(lambda job: runs.ratio("auto", "off", job, "demand_p99_us"),
               [job for job in runs.jobs if runs.get("auto", job, "demand_reads") >= 10_000])],
        ["predictor µs", "0.5", f"{sum(map(predictor_us, runs.jobs)) / len(runs.jobs):.2f}"],
        ["predictor memory %", "5", worst(predictor_percent, runs.jobs)]])


def print_helped(runs: Runs, hints: Runs, batches: Runs, memcached: Runs) -> None:
    def times(job: str) -> list[float]:
        return [runs.best_baseline(job), hints.get("auto", job), batches.get("auto", job),
                memcached.get("memcached", job), runs.get("oracle", job)]

    means = [geometric_mean(column) for column in zip(*map(times, hints.jobs))]
    rows = [(job, times(job)) for job in hints.jobs] + [("geometric mean", means)]
    print_table(["job, ms", "best baseline", "hints", "batches", "memcached", "oracle"],
                ([name, *(f"{1000 * time:.0f}" for time in row)] for name, row in rows))


def block_contests(runs: Runs) -> dict[str, Contests]:
    def contest(job: str) -> tuple[float, str]:
        rival = min((policy for policy in BASELINES if policy in runs.policies),
                    key=lambda policy: runs.get(policy, job))
        return runs.ratio(rival, "auto", job), rival

    return {f"{name} blocks": {job: contest(job) for job in jobs}
            for name, jobs in runs.groups().items() if name != "all"}


def row_contests(files: Iterable[Path]) -> dict[str, Contests]:
    """From what the program `rows` prints."""
    times: dict[tuple[str, ...], dict[str, float]] = defaultdict(dict)
    for file in files:
        for fields in map(str.split, file.read_text().splitlines()):
            if fields and fields[0] in ROW_CLASSES:
                times[tuple(fields[:5])][fields[5]] = float(fields[6])
    classes: dict[str, Contests] = defaultdict(dict)
    for (program, size, batch, skew, local), stores in times.items():
        rival = min((peer for peer in PEERS if peer in stores), key=stores.__getitem__)
        case = f"{program}, {batch} × {size} bytes, skew {skew}, {local}"
        classes[ROW_CLASSES[program]][case] = stores[rival] / stores["fairfetch"], rival
    return classes


def mean_gain(contests: Contests) -> float:
    return geometric_mean(gain for gain, _ in contests.values())


def rivals(contests: Contests) -> str:
    counts = Counter(rival for _, rival in contests.values())
    return ", ".join(rival for rival, _ in counts.most_common())


def print_best(classes: dict[str, Contests]) -> None:
    def row(name: str, contests: Contests) -> list[str]:
        worst = min(contests, key=contests.__getitem__)
        return [name, rivals(contests), f"{mean_gain(contests):.2f}",
                f"{contests[worst][0]:.2f} ({worst})"]

    print_table(["class", "best alternatives", "times as fast", "in the worst job"],
                (row(*each) for each in classes.items()))


def draw_chart(classes: dict[str, Contests]) -> str:
    """A bar for each class, as SVG."""
    left, top, step = 130, 40, 24
    scale = 300 / max(1.0, *map(mean_gain, classes.values()))
    height = top + step * len(classes) + 10
    parts = ['<text x="12" y="22" font-size="15" font-weight="bold">Times as fast as the best '
             'alternative for each job (25% local)</text>']
    for i, (name, contests) in enumerate(classes.items()):
        y, gain = top + step * i, mean_gain(contests)
        parts.append(f'<text x="12" y="{y + 13}">{escape(name)}</text>'
                     f'<rect x="{left}" y="{y}" width="{scale * gain:.0f}" height="18" '
                     f'fill="{"#0072b2" if gain >= 1 else "#d55e00"}"/>'
                     f'<text x="{left + scale * max(gain, 1) + 6:.0f}" y="{y + 13}">'
                     f'{gain:.2f}× {escape(rivals(contests))}</text>')
    parts.append(f'<path d="M{left + scale:.0f} {top - 4}V{height - 12}" stroke="#000" '
                 'stroke-dasharray="3"/>')
    return "\n".join([
        f'<svg xmlns="http://www.w3.org/2000/svg" width="640" height="{height}" '
        'font-family="sans-serif" font-size="12">',
        '<rect width="100%" height="100%" fill="#fff"/>', *parts, "</svg>\n"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("results", type=Path, nargs="+", help="runs with no help")
    parser.add_argument("--tables", default="best,classes,targets")
    for name in ("hints", "batches", "memcached"):
        parser.add_argument(f"--{name}", type=Path, nargs="+", default=[], help="for table helped")
    parser.add_argument("--rows", type=Path, nargs="+", default=[],
                        help="what the program rows printed, for table best and the chart")
    parser.add_argument("--svg", type=Path, help="write the chart to this file")
    arguments = parser.parse_args()
    runs = Runs(arguments.results)

    def contests() -> dict[str, Contests]:
        return {**row_contests(arguments.rows), **block_contests(runs)}

    tables: dict[str, Callable[[Runs], None]] = {
        "best": lambda _: print_best(contests()),
        "jobs": print_jobs, "classes": print_classes, "targets": print_targets,
        "helped": lambda runs: print_helped(runs, Runs(arguments.hints), Runs(arguments.batches),
                                            Runs(arguments.memcached))}
    for name in arguments.tables.split(","):
        tables[name](runs)
    if arguments.svg:
        arguments.svg.write_text(draw_chart(contests()))


if __name__ == "__main__":
    main()
