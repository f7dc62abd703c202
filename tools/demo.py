#!/usr/bin/env python3
"""What `./dev demo` shows: the gain from prefetching, and what the fair queue protects.

It only runs `fairfetch bench` and `fairfetch drill flood`, and picks out their main figures.
"""
import argparse
import json
import signal
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parents[1]


def run(command: str, *arguments: str) -> tuple[dict[str, Any], str]:
    """Gives the command's figures, and its last line of errors if it failed but has figures."""
    with tempfile.NamedTemporaryFile("r", suffix=".json") as file:
        done = subprocess.run([command, *arguments, "--json", file.name], cwd=ROOT,
                              stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
        figures = Path(file.name).read_text()
    if not figures:
        sys.exit(done.stderr.strip() or f"{command} ended with {done.returncode}")
    return json.loads(figures), done.stderr.splitlines()[-1] if done.returncode else ""


def print_row(name: str, *cells: str) -> None:
    print(f"   {name:<26}" + "".join(f"{cell:>17}" for cell in cells), flush=True)


def show_prefetching(command: str) -> None:
    print("1. Prefetching. Five jobs run at once, each with a quarter of its data local. Three")
    print("   read a block at a time. Two read rows in large batches, which leaves less to gain.\n")
    print_row("job", "prefetching off", "prefetching on", "speed-up", "prefetches used")
    figures, failure = run(command, "bench", "scenarios/demo.toml", "--compare", "off,auto")
    if failure:
        sys.exit(failure)
    off, on = figures["runs"]
    for before, after in zip(off["jobs"], on["jobs"]):
        prefetched = after["prefetched_blocks"]
        print_row(after["name"], f"{before['seconds']:.2f} s", f"{after['seconds']:.2f} s",
                  f"{before['seconds'] / after['seconds']:.1f}x",
                  f"{after['used_prefetches'] / prefetched:.0%}" if prefetched else "none made")
    reads = sum(job["reads"] for job in off["jobs"] + on["jobs"])
    wrong = off["wrong_reads"] + on["wrong_reads"]
    print(f"\n   {reads:,} reads were checked, and {wrong} were wrong.\n")


def show_flood(command: str, queue: str, *options: str) -> str:
    """Prints one row, and gives the promises that broke."""
    figures, failure = run(command, "drill", "flood", "--length", "0.5", *options)
    if figures["wrong_reads"] or figures["lost_writes"] or figures["errors"]:
        sys.exit(failure)
    print_row(queue, f"{figures['p99_off_us']:,.0f} us", f"{figures['p99_on_us']:,.0f} us",
              f"{figures['p99_ratio']:.1f}x",
              f"{figures['link_utilization']:.0%} of {figures['link_gbps']:.3g} Gb/s")
    return failure


def show_fairness(command: str) -> None:
    print("2. Fairness. A flooder prefetches all that it can from a server, and wastes most of it.")
    print("   This is the 99th percentile of read latency for the bystander that suffers most.\n")
    print_row("the server's queue", "no prefetching", "beside the flood", "ratio", "link in use")
    show_flood(command, "first come, first served", "--unprotected")
    failure = show_flood(command, "fairfetch's fair queue")
    print("\n   The fair queue is meant to keep that ratio within 1.5, with the link 90% full.")
    if failure:
        print(f"   Here {failure.removeprefix('fairfetch: ')}.")
        print("   These runs need idle cores: see docs/reference/performance.md.")
    else:
        print("   Here it did.")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--command", default=str(ROOT / "build/release/bin/fairfetch"))
    command = str(Path(parser.parse_args().command).resolve())
    signal.signal(signal.SIGINT, lambda *_: None)  # The command gets it too, and stops its cluster.
    print("Each run starts a real cluster on this machine, with emulated links.\n")
    show_prefetching(command)
    show_fairness(command)


if __name__ == "__main__":
    main()
