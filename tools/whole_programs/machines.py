"""Runs the main job on many machines, with a tenant on each node. README.md has the steps.

Every machine is given the same command, but for --own. They share only their clocks and the
cluster's secret, and each leaves a file of results.
"""

import argparse
import contextlib
import gzip
import operator
import os
import pickle
import resource
import signal
import sys
import time
import traceback
from pathlib import Path
from typing import Iterator, NamedTuple, Optional, Sequence

import main_job
import meters
import neighbors
import timeline
from network import Machine
from program import Settings, program_named
from tenancy import FIRST_STORE_PORT, Cluster, Tenancy
from testbed import Server, Testbed
from timing import Run, time_run

PROGRAMS = list(main_job.ROUNDS)
FLOODER = "flooder"
SERVERS_OF_PROGRAM = 8  # For an alternative: as many as one of fairfetch's groups has.
SERVERS_OF_FLOODER = 4
FLOOD_LEAD_SECONDS = 3


class Result(NamedTuple):
    """Of one machine."""

    case: str
    gbps: float
    host: meters.Record
    late_seconds: float
    run: Optional[Run] = None
    least_bytes: int = 0


class Plan:
    """Who does what. The nodes take the programs in turn, and the flooders follow them."""

    def __init__(self, options: argparse.Namespace) -> None:
        self.options, self.own = options, Machine(options.own)
        addresses = [options.control, *options.servers, *options.nodes, *options.flooders]
        hosts = list(map(Machine, addresses))
        self.cluster = Cluster(hosts, len(options.servers), options.gbps, options.folder)

    def role(self, node: int) -> str:
        return PROGRAMS[node % len(PROGRAMS)] if node < len(self.options.nodes) else FLOODER

    def settings(self, node: int) -> Settings:
        """Each tenant has data and queries of its own."""
        scale = self.options.scale
        rounds = main_job.rounds_of(self.role(node), scale)
        return Settings(scale, self.options.seed + node, rounds=rounds)

    def servers(self, node: int) -> list[int]:
        """That its alternative uses, or that it floods. Each kind of tenant is spread evenly."""
        count, role = len(self.cluster.servers), self.role(node)
        alike = [each for each in range(len(self.cluster.nodes)) if self.role(each) == role]
        width = min(SERVERS_OF_FLOODER if role == FLOODER else SERVERS_OF_PROGRAM, count)
        return [(alike.index(node) * count // len(alike) + at) % count for at in range(width)]


def _port(node: int) -> int:
    """Of its store at each of its servers. The next port gives out a parameter server's files."""
    return FIRST_STORE_PORT + 2 * node


class _Stores(Testbed):
    """One tenant's, on this server."""

    def __init__(self, plan: Plan, node: int, lifetime: contextlib.ExitStack) -> None:
        super().__init__(1, plan.options.folder / f"node-{node}", lifetime)
        self.folder.mkdir()
        self._address, self._ports = plan.own.address, iter([_port(node), _port(node) + 1])
        if plan.role(node) == "columnar":
            from sales import Sales

            self.start_nginx(Sales(plan.settings(node), self.folder / "sales").folder)
        else:
            [server] = self.start_parameter_servers()
            if plan.role(node) == "training":
                self.start_nginx(server.folder)

    def _places(self) -> list[tuple[str, int, Sequence[str]]]:
        return [(self._address, next(self._ports), ())]


class _Tenant(Tenancy):
    """Its alternative's servers are running already."""

    def __init__(self, plan: Plan, name: str, node: int, weight: float = 1) -> None:
        super().__init__(plan.cluster, f"{name}-{node}-{time.time_ns()}", node, weight)
        addresses = [plan.cluster.servers[each].address for each in plan.servers(node)]
        self._servers = [Server(each, _port(node), 0, Path()) for each in addresses]

    def start_parameter_servers(self) -> list[Server]:
        return [each._replace(files_port=each.port + 1) for each in self._servers]

    def start_nginx(self, root: Path) -> list[Server]:
        return self._servers


def serve(plan: Plan) -> None:
    """Runs this machine's daemons and stores until it is interrupted."""
    options, cluster = plan.options, plan.cluster
    options.folder.mkdir(parents=True)
    with contextlib.ExitStack() as lifetime, contextlib.suppress(KeyboardInterrupt):
        lifetime.callback(cluster.stop)
        cluster.start([plan.own], options.memory_gib << 30, options.secret.read_bytes())
        for node in range(len(cluster.nodes)):
            if plan.own in (cluster.servers[each] for each in plan.servers(node)):
                _Stores(plan, node, lifetime)
        if plan.own == cluster.control:
            cluster.wait_until_ready()
        os.sync()
        print("ready", flush=True)
        while True:
            time.sleep(60)


def _sleep_until(unix_seconds: float) -> None:
    time.sleep(max(unix_seconds - time.time(), 0))


class _Part:
    """This machine's, in one run."""

    def __init__(self, plan: Plan) -> None:
        self._plan, self._case = plan, main_job.SIDES[plan.options.store]
        self._start, self._end = plan.options.start_at, plan.options.start_at + plan.options.seconds
        self._is_ours = main_job.OURS in self._case.stores.values()

    @contextlib.contextmanager
    def _metered(self, role: str) -> Iterator[None]:
        """No program is checked before the end, while others may still be timed."""
        own = meters.Watched(role, self._plan.own.address, sorted(os.sched_getaffinity(0)))
        start_meters, stop_meters = meters.prepare([own])
        late = time.time() - self._start
        _sleep_until(self._start)
        start_meters()
        yield
        self._result = Result(self._case.name, self._plan.options.gbps, stop_meters()[0], late)
        _sleep_until(self._end)

    def _watch(self, role: str) -> Result:
        with self._metered(role):
            _sleep_until(self._end)
        return self._result

    def _flood(self, node: int) -> Result:
        weights = neighbors.FLOODER_WEIGHTS if self._is_ours else [1]
        tenants = [_Tenant(self._plan, FLOODER, node, each) for each in weights]
        servers: neighbors.Servers = self._plan.servers(node)
        if not self._is_ours:
            servers = tenants[0].start_parameter_servers()
        for tenant in tenants:
            neighbors.load(tenant, node, servers)
        _sleep_until(self._start - FLOOD_LEAD_SECONDS)
        stops = [neighbors.start("flood", each, node, servers) for each in tenants]
        result = self._watch(FLOODER)
        for stop in stops:
            stop()
        return result

    def _run_program(self, name: str, node: int) -> Result:
        tenant = _Tenant(self._plan, name, node)
        tenant.prefetch = "auto" if self._case.prefetches else "off"
        program = program_named(name)(self._plan.settings(node), tenant)
        least_bytes, kinds = program.least_bytes(), {each.name: each for each in program.variants()}
        run = time_run(program, kinds[self._case.stores[name]](program), self._metered(name))
        return self._result._replace(run=run, least_bytes=least_bytes)

    def play(self) -> Result:
        plan, cluster = self._plan, self._plan.cluster
        if plan.own not in cluster.nodes:
            return self._watch("control" if plan.own == cluster.control else timeline.SERVERS)
        role = plan.role(node := cluster.nodes.index(plan.own))
        if role != FLOODER:
            return self._run_program(role, node)
        return self._flood(node) if self._case.prefetches else self._watch(role)


def run(plan: Plan) -> None:
    """Leaves the reason if it fails, so that the report can't pass over it."""
    found: object
    try:
        found = _Part(plan).play()
    except (Exception, KeyboardInterrupt) as error:
        traceback.print_exc()
        found = f"{plan.own.address} failed on {plan.options.store}: {error!r}"
    plan.options.out.write_bytes(gzip.compress(pickle.dumps(found)))
    if isinstance(found, str):
        sys.exit(1)


def report(paths: list[Path]) -> str:
    found = [pickle.loads(gzip.decompress(path.read_bytes())) for path in paths]
    faults, timelines = [each for each in found if isinstance(each, str)], {}
    everyone = [each for each in found if isinstance(each, Result)]
    for case in main_job.SIDES.values():
        results = [each for each in everyone if each.case == case.name]
        if jobs := [timeline.Job(r.host, r.run, r.least_bytes) for r in results if r.run]:
            jobs.sort(key=lambda job: PROGRAMS.index(job.node.role))
            hosts = sorted((each.host for each in results), key=operator.attrgetter("role"))
            timelines[case.name] = timeline.Timeline(jobs, hosts, results[0].gbps)
            faults += [
                f"{each.host.address} began {each.late_seconds:.1f} s late on {case.name}"
                for each in results if each.late_seconds > 0
            ]
    tables = timeline.report(timelines) if timelines else "No program finished."
    return "\n".join([tables, "", *(faults or ["None failed or was late."])])


def parse_options() -> argparse.Namespace:
    shared = argparse.ArgumentParser(add_help=False)
    for name, meaning in {"own": "this machine", "control": "the controller and etcd"}.items():
        shared.add_argument(f"--{name}", required=True, metavar="ADDRESS", help=f"of {meaning}")
    add = shared.add_argument
    add("--servers", nargs="+", required=True, metavar="ADDRESS")
    add("--nodes", nargs="+", required=True, metavar="ADDRESS", help="each runs one program")
    add("--flooders", nargs="*", default=[], metavar="ADDRESS")
    add("--folder", type=Path, required=True, help="a short path, which serve makes")
    add("--gbps", type=float, default=main_job.GBPS, help="what the links carry, or are limited to")
    add("--scale", type=float, default=main_job.SCALE)
    add("--seed", type=int, default=1)
    parser = argparse.ArgumentParser(description=__doc__)
    command = parser.add_subparsers(dest="command", required=True).add_parser
    add = command("serve", parents=[shared], help="run the daemons and stores").add_argument
    add("--secret", type=Path, required=True, metavar="FILE", help="from `fairfetch secret`")
    add("--memory-gib", type=int, default=5, help="of each server's data, and each node's caches")
    add = command("run", parents=[shared], help="prepare, run and check one case").add_argument
    add("--store", choices=main_job.SIDES, required=True)
    add("--start-at", type=float, required=True, metavar="UNIX-TIME")
    add("--seconds", type=float, required=True, help="for which flooders and meters go on")
    add("--out", type=Path, required=True, metavar="FILE")
    add = command("report", help="show where the time went").add_argument
    add("results", type=Path, nargs="+", metavar="FILE", help="of all machines and cases")
    options = parser.parse_args()
    if options.command != "report":
        everyone = [options.control, *options.servers, *options.nodes, *options.flooders]
        if len(set(everyone)) < len(everyone) or options.own not in everyone:
            parser.error("each address must be listed once, and --own must be among them")
    return options


def main() -> None:
    options = parse_options()
    if options.command == "report":
        return print(report(options.results))
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    (serve if options.command == "serve" else run)(Plan(options))


if __name__ == "__main__":
    main()
