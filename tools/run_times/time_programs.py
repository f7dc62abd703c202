"""Times unmodified programs under `fairfetch run`, on a cluster that is already up.

Local memory is a part of what the program has resident at its peak in a plain run. Policies take
turns, and each run must print what the plain run printed.
"""

import argparse
import fcntl
import json
import os
import statistics
import subprocess
import tempfile
import time
from pathlib import Path
from typing import NamedTuple

HERE = Path(__file__).resolve().parent
FAIRFETCH = HERE.parents[1] / "build" / "release" / "bin" / "fairfetch"
PROGRAMS = """sort shuffled sqlite graph diff kmeans columns blobs perl volume merge zstd awk shuf
    spectra documents lookups temporaries""".split()


class Run(NamedTuple):
    seconds: float
    printed: bytes
    peak_kib: int


def timed(command: list[str]) -> Run:
    start = time.monotonic()
    process = subprocess.Popen(command, stdout=subprocess.PIPE)
    assert process.stdout
    printed = process.stdout.read()
    _, status, usage = os.wait4(process.pid, 0)
    if status != 0:
        raise SystemExit(f"{command} failed")
    return Run(time.monotonic() - start, printed, usage.ru_maxrss)


def summary(runs: list[Run]) -> str:
    seconds = [run.seconds for run in runs]
    return f"{statistics.median(seconds):.2f} ({min(seconds):.2f}-{max(seconds):.2f})"


def measure(program: str, options: argparse.Namespace) -> None:
    command = ["sh", str(HERE / "programs.sh"), program, str(options.scale)]
    timed(command)
    plain = [timed(command) for _ in range(options.repeats)]
    print(f"{program}, {plain[0].peak_kib >> 10} MiB, plain: {summary(plain)} s", flush=True)

    for percent in options.local:
        local = f"{plain[0].peak_kib * percent // 100}K"
        runs: dict[str, list[Run]] = {policy: [] for policy in options.prefetch}
        for policy in options.prefetch * options.repeats:
            far = ["run", "--local", local, "--prefetch", policy, "--json", f"{policy}.json", "--"]
            runs[policy].append(timed([str(FAIRFETCH), *far, *command]))
            if runs[policy][-1].printed != plain[0].printed:
                raise SystemExit(f"{program} printed something else under {policy}")
        for policy in options.prefetch:
            with open(f"{policy}.json") as file:
                fcntl.flock(file, fcntl.LOCK_EX)  # The pager writes it after the program's end.
                counts = json.load(file)
            print(
                f" {percent}% {policy}: {summary(runs[policy])} s, faults {counts['faults']},"
                f" fetched {counts['fetched_blocks']}, written {counts['written_pages']},"
                f" used {counts['used_prefetches']}/{counts['prefetched_blocks']}",
                flush=True,
            )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("programs", nargs="+", choices=PROGRAMS)
    parser.add_argument("--scale", type=int, default=32)
    parser.add_argument("--local", type=int, nargs="+", default=[25, 50], metavar="PERCENT")
    parser.add_argument("--prefetch", nargs="+", default=["off", "readahead", "leap", "auto"])
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        os.chdir(folder)
        for program in options.programs:
            measure(program, options)


if __name__ == "__main__":
    main()
