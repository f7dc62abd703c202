"""Times whole programs on fairfetch, on its alternatives and in local memory, in turn.

Every run starts with empty caches, and its result is checked. docs/benchmarks.md describes them.
"""

import argparse
import contextlib
import json
import signal
import sys
import tempfile
from pathlib import Path
from typing import Any

import file_targets
import summary
from columnar import Columnar
from graph import Graph
from program import Settings, WrongResult
from serving import Serving
from testbed import Testbed
from timing import time_run
from training import Training

PROGRAMS: dict[str, Any] = {each.name: each for each in (Training, Serving, Graph, Columnar)}
REPORTING_SEED = 2027  # Nothing may be tuned on it.


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        "./dev bench", description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add = parser.add_argument
    add("--programs", nargs="+", choices=PROGRAMS, default=list(PROGRAMS), help="which to run")
    add("--stores", nargs="+", metavar="STORE", help="only these, as the table names them")
    add("--servers", type=int, default=4, help="of each store")
    add("--scale", type=float, default=1.0, help="multiplies the data and the work, up to 4")
    add("--local", type=int, default=25, metavar="PERCENT", help="of the data, in a store's caches")
    add("--delay-us", type=float, default=0, help="each way, on fairfetch's links alone")
    add("--runs", type=int, default=3, help="of each program on each store")
    add("--seed", type=int, default=1, help=f"{REPORTING_SEED} is kept for reported figures")
    add("--files", action="store_true", help="measure the targets of docs/files.md instead")
    add("--json", type=Path, metavar="FILE", help="gets every run's figures")
    options = parser.parse_args()
    if min(options.servers, options.runs) < 1 or options.seed < 0:
        parser.error("--servers and --runs must be 1 or more, and --seed 0 or more")
    if not 0 < options.scale <= 4:
        parser.error("--scale must be above 0, and at most 4")
    if not 0 < options.local <= 100 or not options.delay_us >= 0:
        parser.error("--local must be from 1 to 100, and --delay-us 0 or more")
    if options.json and not options.json.parent.is_dir():
        parser.error(f"--json: there is no folder {options.json.parent}")
    stores = {each.name for name in options.programs for each in PROGRAMS[name].variants()}
    if unknown := set(options.stores or ()) - stores:
        parser.error(f"--stores: {min(unknown)!r} is not one of {', '.join(sorted(stores))}")
    options.stores = options.stores or sorted(stores)
    return options


def compare(name: str, options: argparse.Namespace) -> tuple[dict[str, Any], summary.Runs]:
    """The program's sizes, and its runs."""
    with contextlib.ExitStack() as lifetime:
        folder = Path(lifetime.enter_context(tempfile.TemporaryDirectory(prefix="ff-bench-")))
        settings = Settings(options.scale, options.seed, options.local)
        links = ["--delay-us", str(options.delay_us)] if options.delay_us else []
        program = PROGRAMS[name](settings, Testbed(options.servers, folder, lifetime, links))
        print(f"{name}: {program.data_bytes / 1e9:.2f} GB of data", flush=True)
        variants = [each(program) for each in program.variants() if each.name in options.stores]
        runs: summary.Runs = {variant.name: [] for variant in variants}
        for variant in variants * options.runs:
            try:
                run = time_run(program, variant)
            except WrongResult as error:
                sys.exit(f"{name} on {variant.name} gave a wrong result: {error}")
            runs[variant.name].append(run)
            print(f"  {variant.name}: {summary.describe(run)}", flush=True)
    return {"data_bytes": program.data_bytes, "local_bytes": program.local_bytes}, runs


def main() -> None:
    options = parse_options()
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # So that it stops its servers.
    if options.files:
        settings = Settings(options.scale, options.seed)
        return print(file_targets.report(settings, options.servers, options.runs))
    found = {name: compare(name, options) for name in options.programs}
    if options.json:
        record = {key: vars(options)[key] for key in ("servers", "scale", "seed")}
        record["programs"] = {
            name: sizes | {"runs": {s: [run._asdict() for run in each] for s, each in runs.items()}}
            for name, (sizes, runs) in found.items()
        }
        options.json.write_text(json.dumps(record, indent=1) + "\n")
    print(summary.table({name: runs for name, (_, runs) in found.items()}))


if __name__ == "__main__":
    main()
