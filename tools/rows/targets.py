#!/usr/bin/env python3
"""Measures the read path against its targets, on a fresh cluster. It wants 16 idle cores."""

import argparse
import contextlib
import json
import os
import re
import shlex
import subprocess
import tempfile
from pathlib import Path
from statistics import geometric_mean
from typing import Callable, Iterator

BUILD = Path(__file__).resolve().parents[2] / "build/release"
MIXES = ("--skews 0.9 --local 25", "--skews 0 --local 5")
Case = dict[str, dict[str, str]]  # The lines of `rows` for one program, by store and column.
Measure = Callable[[str, str], list[Case]]


@contextlib.contextmanager
def cluster(build: Path, servers: int, gbps: float) -> Iterator[str]:
    """Gives the process ids of its agent and servers. Its links are not emulated."""
    def fairfetch(words: str) -> str:
        return subprocess.check_output([build / "bin/fairfetch", *words.split()], text=True)

    with tempfile.TemporaryDirectory() as folder:
        os.environ.update(FAIRFETCH_DIR=folder, LD_LIBRARY_PATH=str(build / "lib"))
        up = f"cluster up --servers {servers} --nodes 1 --capacity 4G"
        try:
            fairfetch(up)
            fairfetch("cluster down")
            file = Path(folder, "cluster.toml")
            file.write_text(re.sub(r"(?m)^gbps = .*", f"gbps = {gbps}", file.read_text()))
            fairfetch(up)
            processes = json.loads(fairfetch("status --json"))["processes"]
            yield ",".join(str(p["pid"]) for p in processes if p["role"] in ("agent", "server"))
        finally:
            fairfetch("cluster down --erase")


def run_rows(stores: str, options: str) -> list[Case]:
    command = [str(BUILD / "bin/rows"), "--stores", f"fairfetch,{stores}", *shlex.split(options)]
    head, *lines = subprocess.check_output(command, text=True).splitlines()
    print(head + ("  (writable)" if "--shared" in options else ""), *lines, sep="\n", flush=True)
    cases: list[Case] = []
    for line in lines:
        fields = dict(zip(head.split(), line.split()))
        if fields["store"] == "fairfetch":
            cases.append({})
        cases[-1][fields["store"]] = fields
    return cases


def ratio(what: str, cases: list[Case], peer: str, target: str, column: str = "ns/row") -> str:
    each = [float(case["fairfetch"][column]) / float(case[peer][column]) for case in cases]
    return f"| {what}, over {peer} | {geometric_mean(each):.2f} | {max(each):.2f} | {target} |"


def batches(measure: Measure, tables: list[str]) -> Iterator[str]:
    sizes = "--batches 256,4096,65536 --threads 1,4 --reads 400000"
    cases = [
        case
        for table in tables
        for mix in MIXES
        for case in measure("memcached,tcp", f"{table} {mix} {sizes}")
    ]
    for threads, target in ("1", "0.45"), ("4", "0.35"):
        chosen = [case for case in cases if case["fairfetch"]["threads"] == threads]
        yield ratio(f"Batches of 256 or more, threads: {threads}", chosen, "memcached", target)
        yield ratio("The same", chosen, "tcp", "1.2; worst 1.5")
    yield ratio("CPU for those batches", cases, "memcached", "0.5", "cpu/row")


def small(measure: Measure, tables: list[str]) -> Iterator[str]:
    sizes = "--batches 16 --threads 4 --reads 50000"
    cases = [measure("memcached", f"{table} {mix} {sizes}")[0] for table in tables for mix in MIXES]
    yield ratio("Batches of 16, threads: 4", cases, "memcached", "0.85")


def miss(measure: Measure, tables: list[str]) -> Iterator[str]:
    options = "--skews 0 --local 1 --batches 1 --reads 10000"
    cases = [measure("tcp", f"{table} {options}")[0] for table in tables]
    yield ratio("One miss", cases, "tcp", "1.6", "p50_us")


def hits(measure: Measure, tables: list[str]) -> Iterator[str]:
    options = "--skews 0.9,0 --local 200 --batches 16,4096 --reads 800000"
    cases = [case for table in tables for case in measure("local", f"{table} {options}")]
    yield ratio("All hits", cases, "local", "1.6; worst 2.2")


def hinted(measure: Measure, tables: list[str]) -> Iterator[str]:
    options = "--batches 4096 --hints --compute-ns 200 --reads 600000"
    cases = [measure("local", f"{table} {mix} {options}")[0] for table in tables for mix in MIXES]
    yield ratio("A hinted job that computes 200 ns a row", cases, "local", "1.25")


def scan(measure: Measure, _: list[str]) -> Iterator[str]:
    table = "--programs scan --rows 262144 --row-bytes 4096 --local 5 --reads 200000"
    cases = measure("memcached,tcp", f"{table} --batches 64,1024")
    yield ratio("One thread's scan", cases, "memcached", "0.5")
    yield ratio("CPU for the scan", cases, "memcached", "0.7", "cpu/row")


def main() -> None:
    parts = {part.__name__: part for part in (batches, small, miss, hits, hinted, scan)}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--parts", nargs="+", choices=parts, default=list(parts))
    parser.add_argument("--build", type=Path, default=BUILD, help="whose daemons and library")
    parser.add_argument("--row-bytes", nargs="+", type=int, default=[128, 512])
    parser.add_argument("--kinds", nargs="+", choices=("sealed", "shared"))
    parser.add_argument("--rows", type=int, default=1 << 20)
    parser.add_argument("--servers", type=int, default=4)
    parser.add_argument("--gbps", type=float, default=200.0, help="what the scheduler allows")
    parser.add_argument("--seed", type=int, default=1)
    chosen = parser.parse_args()
    tables = [
        f"--rows {chosen.rows} --row-bytes {size} {'--shared' if kind == 'shared' else ''}"
        for size in chosen.row_bytes
        for kind in chosen.kinds or ("sealed", "shared")
    ]
    with cluster(chosen.build.resolve(), chosen.servers, chosen.gbps) as daemons:
        def measure(stores: str, options: str) -> list[Case]:
            common = f"--daemons {daemons} --servers {chosen.servers} --seed {chosen.seed}"
            return run_rows(stores, f"{options} {common}")

        lines = [line for name in chosen.parts for line in parts[name](measure, tables)]
    print("\n| time | mean | worst | target |\n|---|---|---|---|", *lines, sep="\n")


if __name__ == "__main__":
    main()
