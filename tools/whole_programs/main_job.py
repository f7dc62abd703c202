"""The main job: the programs run at once as tenants, beside a flooder, over real token buckets.

journal/main-job.md gives the reasons for the links' rate, the flooder's strength and the counts.
"""

import contextlib
import dataclasses
import os
import resource
import statistics
import time
from pathlib import Path
from typing import Callable, NamedTuple, Optional

import meters
import numpy as np
import psutil
import shares
from arrays import Array
from drivers import Drivers
from isolation import run_isolated
from neighbors import FLOODER_WEIGHTS, Logs, Neighbors
from network import Host, Layout, Traffic, make_hosts
from program import Settings
from tenancy import Cluster, Tenancy, Usage
from timing import Run, percentiles_ms

from fairfetch import BLOCK_SIZE

# Tarnwell's servers send 120 x 25 Gb/s for 900 jobs. For five tenants that is 4 servers of 4 Gb/s.
GBPS = 4.0
SCALE = 0.25
# With these, each alternative takes about 10 s at that rate and scale. They are frozen: figures
# from before a change to them could not be compared with those after it.
ROUNDS = {"training": 15, "serving": 4, "graph": 7, "columnar": 2}
OURS = "fairfetch-best"
ALTERNATIVES = dict.fromkeys(("training", "serving", "graph"), "parameter-server")
ALTERNATIVES["columnar"] = "nginx"


class Case(NamedTuple):
    name: str
    stores: dict[str, str]  # By program.
    prefetches: bool = True  # If not, the flooder is silent too, since all that it does is guess.


ON = Case("fairfetch", dict.fromkeys(ALTERNATIVES, OURS))
OFF = Case("prefetching off", ON.stores, prefetches=False)
OTHERS = Case("alternatives", ALTERNATIVES)
LOCAL = Case(
    "local memory", dict.fromkeys(ALTERNATIVES, "local-best") | {"columnar": "local"}, False
)
SERVING_ALONE = [
    Case(f"only serving, on {store}", {"serving": store})
    for store in (OURS, "valkey", "parameter-server")
]
TOGETHER = [ON, OTHERS, OFF]
SIDES = {"fairfetch": ON, "alternatives": OTHERS, "off": OFF, "local": LOCAL}  # For --stores.
TIMELINE = [ON, OTHERS, LOCAL]
CASES = [*TOGETHER, *SERVING_ALONE]


class Outcome(NamedTuple):
    """Of one case, from the programs' common start until the last one has finished."""

    runs: dict[str, Run]
    usage: dict[str, Usage]  # Of fairfetch, by program.
    traffic: dict[str, Traffic]  # On each program's link.
    least_bytes: dict[str, int]  # That each program must receive.
    cpu_seconds: float  # Of all processes: programs, stores, flooder and probe.
    cpu_seconds_by_role: dict[str, float]  # Of the hosts. An agent or a mount counts with its node.
    links_full: float  # The mean of the servers' links, outwards.
    lost_packets: int
    path_limits_gbps: list[float]  # What each server believed, each second. 0 is no limit.
    flood_gbps: float
    flood_times_dry: int  # How often one of its scans had no hint left waiting.
    probe_seconds: Array
    probe_ms: Optional[dict[str, float]]
    bare_probe_ms: Optional[dict[str, float]]
    shares: Optional[shares.Shares]
    hosts: list[meters.Record]  # If the job is metered.


Outcomes = dict[str, list[Outcome]]  # By case, in the order in which they ran.


class _Reading(NamedTuple):
    """At one end of a run."""

    usage: dict[str, Usage]
    cpu_seconds: dict[str, float]
    traffic: dict[Host, Traffic]
    time_ns: int


def rounds_of(name: str, scale: float) -> int:
    """Fewer at a smaller scale, where a round can't shrink as the data does."""
    return max(round(ROUNDS[name] * min(scale / SCALE, 1)), 2)


def _waits(log: Array, began: int, ended: int) -> Array:
    """In seconds, of the probe's reads that were due in that time."""
    due, answered = log[(log[:, 0] >= began) & (log[:, 0] < ended)].T
    waits: Array = (answered - due) / 1e9
    return waits


def _growth(log: Array, began: int, ended: int) -> int:
    """Of all its counts together."""
    first, last = shares.arrivals([log], np.array([began, ended]))
    return round(float(np.sum(last - first)))


class _Stage:
    """The hosts, with all stores and tenants on them."""

    def __init__(self, job: "MainJob", folder: Path) -> None:
        hosts = make_hosts(job.layout.cores(sorted(os.sched_getaffinity(0))), job.gbps, folder)
        os.sched_setaffinity(0, hosts[0].cores)
        cluster = self._cluster = Cluster(hosts, job.layout.servers, job.gbps, folder)
        cluster.start(hosts, psutil.virtual_memory().total // max(job.layout.servers, 2))
        cluster.wait_until_ready()
        self._tenants = {name: Tenancy(cluster, name, node) for node, name in enumerate(job.names)}
        probe = len(job.names)
        self._roles = {
            **dict.fromkeys(cluster.servers, "servers"),
            **dict(zip(cluster.nodes, [*job.names, "probe"])),
            **dict.fromkeys(cluster.nodes[probe + 1:], "flooder"),
            cluster.control: "control",
        }
        self._watched = [
            meters.Watched(role, host.address, host.cores, host.namespace)
            for host, role in self._roles.items() if job.is_metered
        ]
        self._drivers = Drivers(self._tenants, job.settings, job.rounds)
        self._neighbors = Neighbors(cluster, probe)

    def _cpu_seconds(self, on_fairfetch: bool) -> dict[str, float]:
        """A cluster with the alternatives would not have fairfetch's idle daemons."""
        idle = set() if on_fairfetch else {daemon.pid for daemon in self._cluster.daemons}
        found = dict.fromkeys(self._roles.values(), 0.0)
        for pid in set(psutil.pids()) - idle:
            with contextlib.suppress(psutil.NoSuchProcess, FileNotFoundError):  # It has ended.
                role = next((role for host, role in self._roles.items() if host.has(pid)), None)
                found[role or "control"] += sum(psutil.Process(pid).cpu_times()[:2])
        return found

    def _read(self, names: list[str], on_fairfetch: bool, is_last: bool) -> _Reading:
        """The servers' links are read closest to the run, since the flooder goes on meanwhile."""
        hosts = self._cluster.nodes + self._cluster.servers

        def processes() -> tuple[dict[str, Usage], dict[str, float]]:
            usage = {name: self._tenants[name].usage() for name in names}
            return usage, self._cpu_seconds(on_fairfetch)

        if is_last:
            time_ns, traffic = time.monotonic_ns(), {host: host.traffic() for host in hosts[::-1]}
            return _Reading(*processes(), traffic, time_ns)
        return _Reading(*processes(), {host: host.traffic() for host in hosts}, time.monotonic_ns())

    def _path_limits_gbps(self) -> list[float]:
        pages = map(self._cluster.metrics, self._cluster.servers)
        return [page["server_path_limit_bytes_per_second"] * 8 / 1e9 for page in pages]

    def run(self, case: Case) -> Outcome:
        stores = {name: case.stores[name] for name in self._tenants if name in case.stores}
        is_ours, limits = OURS in stores.values(), list[float]()
        self._drivers.prepare(stores, case.prefetches)
        self._cluster.call("sync")  # Or the servers would be saving what was loaded during the run.
        os.sync()
        stop_neighbors = self._neighbors.start(on_fairfetch=is_ours, is_flooded=case.prefetches)
        start_meters, stop_meters = meters.prepare(self._watched)
        old = self._read(list(stores), is_ours, is_last=False)
        start_meters()
        self._drivers.work(lambda: limits.extend(self._path_limits_gbps() if is_ours else []))
        new = self._read(list(stores), is_ours, is_last=True)
        hosts, logs = stop_meters(), stop_neighbors()
        return self._outcome(self._drivers.check(), logs, limits, old, new)._replace(hosts=hosts)

    def _outcome(
        self, runs: dict[str, Run], logs: Logs, limits: list[float], old: _Reading, new: _Reading
    ) -> Outcome:
        began, ended = old.time_ns, new.time_ns
        moved = {host: new.traffic[host].since(old.traffic[host]) for host in old.traffic}
        sent = statistics.mean(moved[host].sent_bytes for host in self._cluster.servers)
        cpu = {role: new.cpu_seconds[role] - old.cpu_seconds[role] for role in old.cpu_seconds}
        flooded = sum(_growth(log, began, ended) for tenant in logs.floods for log in tenant)
        has_shares = len(logs.floods) == len(FLOODER_WEIGHTS)
        return Outcome(
            runs=runs,
            usage={name: new.usage[name].since(old.usage[name]) for name in runs},
            traffic={name: moved[self._tenants[name].host] for name in runs},
            least_bytes={name: self._drivers.least_bytes[name] for name in runs},
            cpu_seconds=sum(cpu.values()),
            cpu_seconds_by_role=cpu,
            links_full=8 * sent / (ended - began) / self._cluster.gbps,
            lost_packets=sum(each.lost_packets for each in moved.values()),
            path_limits_gbps=limits,
            flood_gbps=8 * BLOCK_SIZE * flooded / (ended - began),
            flood_times_dry=sum(_growth(log, began, ended) for log in logs.dry_scans),
            probe_seconds=_waits(logs.probe, began, ended),
            probe_ms=percentiles_ms(_waits(logs.probe, began, ended)),
            bare_probe_ms=percentiles_ms(_waits(logs.bare_probe, began, ended)),
            shares=shares.judge(logs.floods, FLOODER_WEIGHTS, began, ended) if has_shares else None,
            hosts=[],
        )


@dataclasses.dataclass
class MainJob:
    names: list[str]  # Of the programs.
    settings: Settings
    layout: Layout
    gbps: float
    is_metered: bool = False

    @property
    def rounds(self) -> dict[str, int]:
        return {name: rounds_of(name, self.settings.scale) for name in self.names}

    def run(self, cases: list[Case], describe: Callable[[Outcome], str]) -> Outcomes:
        """Those cases that have any of the programs, in turn. Prints each as it ends."""

        def run_cases(folder: Path) -> Outcomes:
            _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)  # For the probe's sockets.
            resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
            stage = _Stage(self, folder)
            outcomes: Outcomes = {}
            for case in cases:
                if case.stores.keys() & self.names:
                    outcomes.setdefault(case.name, []).append(outcome := stage.run(case))
                    print(f"  {case.name}: {describe(outcome)}", flush=True)
            return outcomes

        return run_isolated(run_cases)
