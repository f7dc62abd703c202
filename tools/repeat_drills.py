#!/usr/bin/env python3
"""Runs cases of `fairfetch drill` in turn, and prints a line for each run. Exits 0 if all held."""
import argparse
import json
import multiprocessing
import os
import random
import re
import subprocess
import sys
import tempfile
import time
from pathlib import Path

CASES = ["flood:plain", "flood:split", "flood:reconnect", "flood:demand",
         "share:2", "share:30", "share:900", "shrink:throttle", "shrink:kill",
         "path:healthy", "path:slow", "path:drops", "incast:one-server", "incast:one-node"]
FIGURES = {"Gb/s": "link_gbps", "p99": "p99_ratio", "control": "control_p99_ratio",
           "share": "share_error", "link": "link_utilization", "withheld": "cores_withheld"}
# The end of a reader's row: p99 off and on, ratio, control, p99.9 off and on, and the longest.
READER_ROW = re.compile(r"(?m)" + r" +([\d.]+)" * 7 + r" *$")


def take_cores() -> None:
    """Takes a random core for 3 ms in every 15, as a busy host does to a virtual machine."""
    cores = list(os.sched_getaffinity(0))
    while True:
        time.sleep(0.012)
        os.sched_setaffinity(0, [random.choice(cores)])
        end = time.monotonic() + 0.003
        while time.monotonic() < end:
            pass


def run_case(command: str, case: str, options: list[str]) -> bool:
    drill, name = case.split(":")
    with tempfile.TemporaryDirectory() as folder:
        file = Path(folder, "figures.json")
        run = subprocess.run([command, "drill", drill, "--case", name, "--json", file, *options],
                             capture_output=True, text=True)
        figures = json.loads(file.exists() and file.read_text() or "{}")
    words = [f"{label} {figures[key]:.3g}"
             for label, key in FIGURES.items() if figures.get(key) is not None]
    if rows := [[float(cell) for cell in row] for row in READER_ROW.findall(run.stdout)]:
        off, on, _, _, _, rare, longest = max(rows, key=lambda row: row[2])
        words.append(f"us {off:.0f} to {on:.0f}, p99.9 {rare:.0f}, longest {longest:.0f}")
    verdict = "held" if run.returncode == 0 else "BROKEN" if figures else run.stderr.strip()
    print(f"{case} {verdict}: {', '.join(words)}", flush=True)
    return run.returncode == 0


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__,
                                     epilog="Other options go to each drill.")
    parser.add_argument("--cases", default=",".join(CASES),
                        help="such as flood:plain,share:900 (default: all)")
    parser.add_argument("--runs", type=int, default=1)
    parser.add_argument("--take-cores", action="store_true",
                        help=f"{take_cores.__doc__} Needs root.")
    parser.add_argument("--command", default="build/release/bin/fairfetch")
    arguments, options = parser.parse_known_args()
    if arguments.take_cores:
        thief = multiprocessing.Process(target=take_cores, daemon=True)
        thief.start()
        os.sched_setscheduler(thief.pid or 0, os.SCHED_FIFO, os.sched_param(1))
    held = [run_case(arguments.command, case, options)
            for _ in range(arguments.runs) for case in arguments.cases.split(",")]
    return 0 if all(held) else 1


if __name__ == "__main__":
    sys.exit(main())
