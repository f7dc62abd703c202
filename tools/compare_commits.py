#!/usr/bin/env python3
"""Times this tree and an earlier commit in turn: the main job, block jobs and the drills."""
import argparse
import io
import json
import statistics
import subprocess
import tarfile
import tempfile
from collections import defaultdict
from pathlib import Path
from typing import Any, Callable, Sequence

ROOT = Path(__file__).resolve().parent.parent
COMMAND = "build/release/bin/fairfetch"
DRILLS = ["flood:plain", "flood:demand", "share:30", "shrink:throttle", "shrink:kill", "path:slow",
          "incast:one-server"]

Figures = dict[str, float]


def output_of(*command: Any, may_fail: bool = False) -> Any:
    """What the command writes with --json. A drill writes that also if a promise broke."""
    with tempfile.TemporaryDirectory() as folder:
        file = Path(folder, "figures.json")
        run = subprocess.run([*command, "--json", file], capture_output=True, text=True)
        if not file.exists() or run.returncode and not may_fail:
            raise SystemExit(f"{' '.join(map(str, command))} failed:\n{run.stdout}{run.stderr}")
        return json.loads(file.read_text())


def main_job(tree: Path, options: argparse.Namespace) -> Figures:
    found = output_of(tree / "dev", "bench", "--main-job", "--together", "--runs", "1",
                      "--seed", str(options.seed))
    (cases,) = found["gbps"].values()
    ours, theirs = cases["fairfetch"][0], cases["alternatives"][0]
    figures = {f"{name}, s": run["seconds"] for name, run in ours["runs"].items()}
    ratios = [run["seconds"] / theirs["runs"][name]["seconds"]
              for name, run in ours["runs"].items()]
    return figures | {
        "times over the alternatives": statistics.geometric_mean(ratios),
        "CPU over the alternatives": ours["cpu_seconds"] / theirs["cpu_seconds"],
        "links full": ours["links_full"],
    }


def block_jobs(tree: Path, options: argparse.Namespace) -> Figures:
    jobs = output_of(tree / COMMAND, "bench", options.scenario, "--at-once", "4",
                     "--seed", str(options.seed))["jobs"]
    figures = {f"{job['name']}, s": job["seconds"] for job in jobs}
    return figures | {"geometric mean, s": statistics.geometric_mean(figures.values())}


def drills(tree: Path, options: argparse.Namespace) -> Figures:
    figures = {}
    for case in options.drills:
        drill, name = case.split(":")
        found = output_of(tree / COMMAND, "drill", drill, "--case", name, may_fail=True)
        if found["wrong_reads"] or found["lost_writes"]:
            raise SystemExit(f"{case} read wrongly or lost a write, in {tree}")
        for key in "p99_ratio", "share_error", "link_utilization":
            if found.get(key) is not None:
                figures[f"{case} {key}"] = found[key]
    return figures


Part = Callable[[Path, argparse.Namespace], Figures]
PARTS: dict[str, Part] = {"main-job": main_job, "block-jobs": block_jobs, "drills": drills}


def table(earlier: Sequence[Figures], now: Sequence[Figures]) -> str:
    """Every run's figures, and the ratio of their medians."""
    runs: dict[str, tuple[list[float], list[float]]] = defaultdict(lambda: ([], []))
    for side, found in enumerate((earlier, now)):
        for figures in found:
            for name, value in figures.items():
                runs[name][side].append(value)
    lines = ["| figure | earlier | now | now over earlier |", "|---|---|---|---|"]
    for name, (old, new) in runs.items():
        base = old and new and statistics.median(old)
        ratio = f"{statistics.median(new) / base:.2f}" if base else ""
        each = (", ".join(f"{value:.3g}" for value in side) for side in (old, new))
        lines.append(f"| {' | '.join((name, *each, ratio))} |")
    return "\n".join(lines)


def tree_of(commit: str) -> Path:
    """It stays in build/, with its own build, for the next comparison."""
    def git(*words: str) -> bytes:
        run = subprocess.run(["git", "-C", ROOT, *words], stdout=subprocess.PIPE)
        if run.returncode:
            raise SystemExit(f"{commit} is neither a commit nor a folder")
        return run.stdout

    name = git("rev-parse", "--verify", "--quiet", f"{commit}^{{commit}}").decode().strip()
    tree = ROOT / "build/earlier" / name
    if not tree.exists():
        partial = tree.with_suffix(".partial")
        tarfile.open(fileobj=io.BytesIO(git("archive", name))).extractall(partial)
        partial.rename(tree)
    return tree


def main() -> None:
    parser = argparse.ArgumentParser(
        "./dev compare", description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add = parser.add_argument
    add("earlier", help="a commit, or a folder that has its files")
    add("--parts", nargs="+", choices=PARTS, default=list(PARTS), help="the main job needs root")
    add("--runs", type=int, default=3, help="of each part, on each side")
    add("--seed", type=int, default=2027, help="of the main job and the block jobs")
    add("--scenario", type=Path, default=ROOT / "scenarios/reporting.toml", help="the block jobs")
    add("--drills", nargs="+", default=DRILLS, metavar="DRILL:CASE", help="which to run")
    options = parser.parse_args()
    given = Path(options.earlier)
    trees = given.resolve() if given.is_dir() else tree_of(options.earlier), ROOT
    for tree in trees:
        subprocess.run([tree / "dev", "build"], check=True, stdout=subprocess.DEVNULL)
    for part in options.parts:
        turns = [[PARTS[part](tree, options) for tree in trees] for _ in range(options.runs)]
        earlier, now = zip(*turns)
        print(f"{part}\n\n{table(earlier, now)}\n", flush=True)


if __name__ == "__main__":
    main()
