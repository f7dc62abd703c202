"""Times whole programs on fairfetch, on its alternatives and in local memory, in turn.

Every run starts with empty caches, and its result is checked. docs/benchmarks.md describes them.
"""

import argparse
import contextlib
import importlib
import json
import os
import signal
import sys
import tempfile
from pathlib import Path
from typing import Any

import main_job
import main_job_summary
import network
import summary
from program import Settings, WrongResult
from testbed import Testbed
from timing import time_run

PROGRAMS = "training", "serving", "graph", "columnar"
REPORTING_SEED = 2027  # Nothing may be tuned on it.


def program_named(name: str) -> Any:
    """Its class. Only the programs that run need their frameworks."""
    return getattr(importlib.import_module(name), name.capitalize())


def check_main_job(parser: argparse.ArgumentParser, options: argparse.Namespace) -> None:
    if options.stores or options.delay_us or options.files:
        parser.error("--main-job takes no --stores, --delay-us or --files")
    if not all(0.1 <= gbps <= 100 for gbps in options.gbps):
        parser.error("--gbps must be from 0.1 to 100")
    if options.servers > 100 or not 0 <= options.flooding_nodes <= 100:
        parser.error("--main-job takes up to 100 servers, and from 0 to 100 flooding nodes")
    if os.geteuid() != 0:
        parser.error("--main-job needs root, to make network namespaces")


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
    add = parser.add_argument_group("the main job, which needs root").add_argument
    add("--main-job", action="store_true", help="all at once, beside a flooder, on limited links")
    add("--gbps", type=float, nargs="+", default=[main_job.GBPS], help="of each link, each way")
    add("--flooding-nodes", type=int, default=4, metavar="N", help="that the flooder scans from")
    options = parser.parse_args()
    if options.main_job:
        check_main_job(parser, options)
    elif any(vars(options)[key] != parser.get_default(key) for key in ("gbps", "flooding_nodes")):
        parser.error("--gbps and --flooding-nodes need --main-job")
    if min(options.servers, options.runs) < 1 or options.seed < 0:
        parser.error("--servers and --runs must be 1 or more, and --seed 0 or more")
    if not 0 < options.scale <= 4:
        parser.error("--scale must be above 0, and at most 4")
    if not 0 < options.local <= 100 or not options.delay_us >= 0:
        parser.error("--local must be from 1 to 100, and --delay-us 0 or more")
    if options.json and not options.json.parent.is_dir():
        parser.error(f"--json: there is no folder {options.json.parent}")
    stores = {each.name for name in options.programs for each in program_named(name).variants()}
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
        program = program_named(name)(settings, Testbed(options.servers, folder, lifetime, links))
        print(f"{name}: {program.data_bytes / 1e9:.2f} GB of data", flush=True)
        variants = [each(program) for each in program.variants() if each.name in options.stores]
        runs: summary.Runs = {variant.name: [] for variant in variants}
        for variant in variants * options.runs:
            run = time_run(program, variant)
            runs[variant.name].append(run)
            print(f"  {variant.name}: {summary.describe(run)}", flush=True)
    return {"data_bytes": program.data_bytes, "local_bytes": program.local_bytes}, runs


def compare_in_turn(options: argparse.Namespace) -> dict[str, Any]:
    found = {name: compare(name, options) for name in options.programs}
    print(summary.table({name: runs for name, (_, runs) in found.items()}))
    return {"programs": {name: sizes | {"runs": runs} for name, (sizes, runs) in found.items()}}


def compare_at_once(options: argparse.Namespace) -> dict[str, Any]:
    names = dict.fromkeys(options.programs)
    hosts = main_job.hosts_needed(options.servers, len(names), options.flooding_nodes)
    network.restart_on_a_switch(hosts)
    kinds = list(map(program_named, names))
    settings = Settings(options.scale, options.seed, options.local)
    found: dict[float, main_job_summary.Outcomes] = {gbps: {} for gbps in options.gbps}
    for gbps, outcomes in found.items():
        cases = main_job.run_cases(kinds, settings, hosts, options.servers, gbps, options.runs)
        for case, outcome in cases:
            outcomes.setdefault(case.name, []).append(outcome)
            print(f"  {case.name}: {main_job_summary.describe(outcome)}", flush=True)
        print(f"\n{main_job_summary.report(gbps, outcomes)}\n", flush=True)
    return {"flooding_nodes": options.flooding_nodes, "gbps": found}


def plain(value: Any) -> Any:
    """With a dict for each named tuple, which JSON would make a list."""
    if hasattr(value, "_asdict"):
        value = value._asdict()
    if isinstance(value, dict):
        return {key: plain(each) for key, each in value.items()}
    return list(map(plain, value)) if isinstance(value, list) else value


def main() -> None:
    options = parse_options()
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # So that it stops its servers.
    if options.files:
        import file_targets

        settings = Settings(options.scale, options.seed)
        return print(file_targets.report(settings, options.servers, options.runs))
    try:
        figures = compare_at_once(options) if options.main_job else compare_in_turn(options)
    except WrongResult as error:
        sys.exit(str(error))
    if options.json:
        record = {key: vars(options)[key] for key in ("servers", "scale", "seed")}
        options.json.write_text(json.dumps(record | plain(figures), indent=1) + "\n")


if __name__ == "__main__":
    main()
