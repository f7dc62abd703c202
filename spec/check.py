#!/usr/bin/python3
"""Checks the Spin models: each must hold, and must fail when any one rule is taken out.

usage: spec/check.py [--deep]      --deep adds larger bounds, and needs minutes and 6 GiB
"""

import os
import re
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

SPEC = Path(__file__).resolve().parent


class Run(NamedTuple):
    model: str
    bounds: str = ""
    without: str = ""  # The rule that is taken out.


def bounds(servers: int, changes: int, writes: int, crashes: int, *options: str) -> str:
    caching = "caching" in options
    return (
        f"SERVERS={servers} CHANGES={changes} WRITES={writes} CRASHES={crashes} "
        f"RESUMES={int(caching and crashes > 0)} CACHING={int(caching)} "
        f"PATCHES={int('patches' in options)} RECEIPTS={int('receipts' in options)} "
        f"SEEDS={int('seeds' in options)}{' MOVES' if 'moves' in options else ''}"
    )


# These have their bounds in their files.
FIXED = ["coherence", "unknown_write", "regions", "restores", "roll_call", "ownership", "permits"]
FIXED += ["lock_free_reads", "disks", "appends", "file_appends", "announcements", "images"]
FIXED += ["intents", "folder_moves", "receipts", "doubts", "mount_locks", "late_names"]
FIXED += ["stamps", "intake", "leases", "steps", "snapshots", "saves"]
FIXED += ["late_writes", "owed_states", "absences", "bag_gradients", "map_deltas"]
FIXED += ["checkpoints", "restore_marks"]
FIXED += ["searches", "synced_names", "prepared_writes", "table_restores", "shared_frames"]
# Each set of bounds, with the rules whose absence it exposes.
RECONFIGURATION = {
    bounds(3, 3, 1, 2, "caching"): "BACKUP_LEASE BASES DOUBT EPOCH_CHECK FENCE WAITING_FOR_BACKUP "
    "WAITING_OUT_A_LEASE",
    bounds(2, 4, 1, 0, "caching"): "SOLO",
    bounds(3, 2, 2, 2): "GIVING_UP_AT_RESET RECORDS",
    bounds(3, 2, 2, 2, "patches"): "BASE_CHECK REFUSING_LOST_BLOCKS",
    bounds(2, 3, 2, 0, "patches"): "NEW_VERSION_FOR_OLD_BLOCK RECORDS_TRAVELLING_WITH_BLOCK "
    "REPLACING_RECORDS",
    bounds(3, 2, 1, 2, "caching", "receipts"): "BACKUP_RECEIPT EPOCH_CHECK_FOR_RECEIPT",
    bounds(3, 3, 1, 1, "seeds"): "",
    bounds(2, 3, 1, 2, "caching", "moves"): "WITHHOLDING_FOR_MERGES WITHHOLDING_SUCCESSORS",
    bounds(3, 2, 1, 2, "caching", "moves"): "LOSS_ON_A_NEW_PRIMARY",
}
DEEP = {
    bounds(3, 4, 1, 1): "KEEPING_THE_MERGING_BACKUP",
    bounds(3, 3, 2, 0): "VERSIONS",
    bounds(3, 3, 2, 0, "patches"): "",
    bounds(3, 4, 1, 1, "caching"): "",
    bounds(3, 3, 1, 2, "caching", "receipts"): "",
    bounds(3, 3, 1, 2, "caching", "moves"): "",
    bounds(3, 2, 2, 2, "receipts"): "",
    bounds(2, 3, 2, 1, "patches", "receipts"): "",
    bounds(2, 3, 2, 0, "patches", "seeds"): "",
    bounds(2, 4, 2, 2): "",
    bounds(2, 4, 2, 2, "patches"): "",
}


def rules_of(model: str) -> list[str]:
    return sorted(set(re.findall(r"WITHOUT_(\w+)", (SPEC / f"{model}.pml").read_text())))


def plan(deep: bool) -> list[Run]:
    listed = " ".join((DEEP | RECONFIGURATION).values()).split()
    if unlisted := set(rules_of("reconfiguration")) - set(listed):
        sys.exit(f"spec/check.py: no run takes out {', '.join(sorted(unlisted))}")
    runs = [
        Run("reconfiguration", each, rule)
        for each, rules in (DEEP | RECONFIGURATION if deep else RECONFIGURATION).items()
        for rule in ["", *rules.split()]
    ]
    runs += [Run("coherence", "THROUGH_AGENT"), Run("roll_call", "ONE_IS_PAUSED")]
    runs += [Run("restores", "WORKERS")]
    runs += [Run("permits", case) for case in ("ABSENCES", "ENDS", "REPLACED", "TAKEOVER")]
    return runs + [Run(model, "", rule) for model in FIXED for rule in ["", *rules_of(model)]]


def check(run: Run) -> bool:
    macros = run.bounds.split() + ([f"WITHOUT_{run.without}"] if run.without else [])
    optimise = "-O0" if run.without and run.bounds not in DEEP else "-O1"  # Most fail at once.
    with tempfile.TemporaryDirectory() as folder:
        for command in (
            ["spin", *(f"-D{macro}" for macro in macros), "-a", str(SPEC / f"{run.model}.pml")],
            ["gcc", optimise, "-w", "-DSAFETY", "-DNOREDUCE", "-DNOFAIR", "-o", "pan", "pan.c"],
        ):
            subprocess.run(command, cwd=folder, check=True)
        output = subprocess.check_output(["./pan", "-E", "-n", "-w24"], cwd=folder, text=True)

    states = re.findall(r"(\S+) states, stored", output)[0]
    violated = "pan:1: assertion violated" in output
    holds = "errors: 0" in output and not re.search("too small|not completed", output)
    expected = violated if run.without else holds
    subject = f"without {run.without}" if run.without else run.bounds
    outcome = "violated" if violated else "holds" if holds else "unfinished"
    print(f"{'ok  ' if expected else 'FAIL'} {run.model} {subject}: {outcome}, {states} states")
    return expected


def main() -> int:
    if sys.argv[1:] not in ([], ["--deep"]):
        sys.exit(__doc__)
    with ThreadPoolExecutor(int(os.environ.get("JOBS", "2"))) as pool:
        return 0 if all(list(pool.map(check, plan(deep=len(sys.argv) > 1)))) else 1


if __name__ == "__main__":
    sys.exit(main())
