"""Times whole programs on fairfetch, on its alternatives and in local memory, in turn.

Every run starts with empty caches, and its result is checked. README.md describes them.
"""

import argparse
import contextlib
import json
import os
import signal
import sys
import tempfile
from pathlib import Path
from typing import Any

import main_job
import main_job_summary
import summary
from network import Layout
from numpy import ndarray
from program import Settings, WrongResult, program_named
from testbed import Testbed
from timing import time_run

PROGRAMS = "training", "serving", "graph", "columnar"
MAIN_JOB_OPTIONS = "gbps", "flooding_nodes", "together", "timeline"
REPORTING_SEED = 2027  # Nothing may be tuned on it.


def check_main_job(parser: argparse.ArgumentParser, options: argparse.Namespace) -> None:
    if options.delay_us or options.files:
        parser.error("--main-job takes no --delay-us or --files")
    if set(options.stores or ()) - main_job.SIDES.keys():
        parser.error(f"--stores: the main job has {', '.join(main_job.SIDES)}")
    if not all(0.1 <= gbps <= 100 for gbps in options.gbps):
        parser.error("--gbps must be from 0.1 to 100")
    if options.servers > 100 or not 0 <= options.flooding_nodes <= 100:
        parser.error("--main-job takes up to 100 servers, and from 0 to 100 flooding nodes")
    if os.geteuid() != 0:
        parser.error("--main-job needs root, to make network namespaces")


def check_in_turn(parser: argparse.ArgumentParser, options: argparse.Namespace) -> None:
    if any(vars(options)[key] != parser.get_default(key) for key in MAIN_JOB_OPTIONS):
        parser.error("--gbps, --flooding-nodes, --together and --timeline need --main-job")
    stores = {each.name for name in options.programs for each in program_named(name).variants()}
    if unknown := set(options.stores or ()) - stores:
        parser.error(f"--stores: {min(unknown)!r} is not one of {', '.join(sorted(stores))}")
    options.stores = options.stores or sorted(stores)


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        "./dev bench", description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add = parser.add_argument
    add("--programs", nargs="+", choices=PROGRAMS, default=list(PROGRAMS), help="which to run")
    add("--stores", nargs="+", metavar="STORE",
        help=f"only these, as the table names them. The main job has {', '.join(main_job.SIDES)}")
    add("--servers", type=int, default=4, help="of each store")
    add("--scale", type=float, default=argparse.SUPPRESS,
        help=f"multiplies data and work, up to 4 (default: 1, or {main_job.SCALE} for --main-job)")
    add("--local", type=int, default=25, metavar="PERCENT", help="of the data, in a store's caches")
    add("--delay-us", type=float, default=0, help="each way, on fairfetch's links alone")
    add("--runs", type=int, default=3, help="of each program on each store")
    add("--seed", type=int, default=1, help=f"{REPORTING_SEED} is kept for reported figures")
    add("--files", action="store_true", help="measure the mount, fsspec and put instead")
    add("--json", type=Path, metavar="FILE", help="gets every run's figures")
    add = parser.add_argument_group("the main job, which needs root").add_argument
    add("--main-job", action="store_true", help="all at once, beside a flooder, on limited links")
    add("--gbps", type=float, nargs="+", default=[main_job.GBPS], help="of each link, each way")
    add("--flooding-nodes", type=int, default=4, metavar="N", help="of the flooder, or 0 for none")
    add("--together", action="store_true", help="leave out the cases in which serving runs alone")
    add("--timeline", action="store_true", help="meter every host, and show where the time went")
    options = parser.parse_args()
    vars(options).setdefault("scale", main_job.SCALE if options.main_job else 1)
    (check_main_job if options.main_job else check_in_turn)(parser, options)
    if min(options.servers, options.runs) < 1 or options.seed < 0:
        parser.error("--servers and --runs must be 1 or more, and --seed 0 or more")
    if not 0 < options.scale <= 4:
        parser.error("--scale must be above 0, and at most 4")
    if not 0 < options.local <= 100 or not options.delay_us >= 0:
        parser.error("--local must be from 1 to 100, and --delay-us 0 or more")
    if options.json and not options.json.parent.is_dir():
        parser.error(f"--json: there is no folder {options.json.parent}")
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
    names = list(dict.fromkeys(options.programs))
    layout = Layout(options.servers, len(names), options.flooding_nodes)
    cores = len(os.sched_getaffinity(0))
    has_own_cores = cores >= layout.cores_needed
    if not has_own_cores:
        print(f"The hosts need {layout.cores_needed} cores and share {cores}.", flush=True)
    settings = Settings(options.scale, options.seed, options.local)
    cases = [main_job.SIDES[name] for name in dict.fromkeys(options.stores or ())]
    usual = main_job.TOGETHER if options.together else main_job.CASES
    cases = (cases or (main_job.TIMELINE if options.timeline else usual)) * options.runs
    found = {}
    for gbps in options.gbps:
        job = main_job.MainJob(names, settings, layout, gbps, options.timeline)
        found[gbps] = job.run(cases, main_job_summary.describe)
        print(f"\n{main_job_summary.report(gbps, found[gbps], has_own_cores)}\n", flush=True)
        if options.timeline and has_own_cores:
            print(main_job_summary.where_time_went(gbps, found[gbps]), flush=True)
    hosts = {"flooding_nodes": layout.flooding_nodes, "own_cores": has_own_cores}
    return hosts | {"rounds": job.rounds, "gbps": found}


def plain(value: Any) -> Any:
    """With a dict for each named tuple, which JSON would make a list, and without arrays."""
    if hasattr(value, "_asdict"):
        value = value._asdict()
    if isinstance(value, dict):
        return {key: plain(each) for key, each in value.items() if not isinstance(each, ndarray)}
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
