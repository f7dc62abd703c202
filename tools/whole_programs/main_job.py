"""The main job: the programs run at once as tenants, beside a flooder, over real token buckets.

journal/main-job.md gives the reasons for the links' rate and for the flooder's strength.
"""

import contextlib
import os
import statistics
import tempfile
import time
from pathlib import Path
from typing import Any, Iterator, NamedTuple, Optional

import numpy as np
import shares
from neighbors import FLOODER_WEIGHTS, Logs, Neighbors
from network import Host, Traffic
from program import Program, Settings, Variant
from tenancy import Cluster, Tenancy, Usage
from timing import Run, cpu_seconds, percentiles_ms, time_together

from fairfetch import BLOCK_SIZE

# Tarnwell's servers send 120 x 25 Gb/s for 900 jobs. For five tenants that is 4 servers of 4 Gb/s.
GBPS = 4.0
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
SERVING_ALONE = [
    Case(f"only serving, on {store}", {"serving": store})
    for store in (OURS, "valkey", "parameter-server")
]
CASES = [ON, OTHERS, OFF, *SERVING_ALONE]


class Outcome(NamedTuple):
    """Of one case, from the programs' common start until the last one has finished."""

    runs: dict[str, Run]
    usage: dict[str, Usage]  # Of fairfetch, by program.
    traffic: dict[str, Traffic]  # On each program's link.
    cpu_seconds: float  # Of all processes: programs, stores, flooder and probe.
    links_full: float  # The mean of the servers' links, outwards.
    lost_packets: int
    flood_gbps: float
    probe_ms: Optional[dict[str, float]]
    shares: Optional[shares.Shares]


class _Reading(NamedTuple):
    usage: dict[str, Usage]
    traffic: dict[Host, Traffic]
    cpu_seconds: float
    time_ns: int


def hosts_needed(servers: int, programs: int, flooding_nodes: int) -> int:
    """The controller and the probe have one each."""
    return servers + programs + flooding_nodes + 2


class _Stage:
    def __init__(self, kinds: list[Any], settings: Settings, cluster: Cluster) -> None:
        self._cluster = cluster
        self._tenants = {kind.name: Tenancy(cluster, kind.name, n) for n, kind in enumerate(kinds)}
        self._programs = {kind.name: kind(settings, self._tenants[kind.name]) for kind in kinds}
        self._neighbors = Neighbors(cluster, len(kinds))
        self._variants: dict[tuple[str, str], Variant] = {}

    def _loaded(self, name: str, store: str) -> tuple[Program, Variant]:
        program = self._programs[name]
        if (name, store) not in self._variants:
            kinds = {kind.name: kind for kind in program.variants()}
            self._variants[name, store] = kinds[store](program)
            self._cluster.call("sync")  # Or the servers would be saving it during the first run.
        return program, self._variants[name, store]

    def _read(self, names: list[str]) -> _Reading:
        usage = {name: self._tenants[name].usage() for name in names}
        cpu = cpu_seconds([os.getpid()])
        traffic = {host: host.traffic() for host in self._cluster.nodes + self._cluster.servers}
        return _Reading(usage, traffic, cpu, time.monotonic_ns())

    def run(self, case: Case) -> Outcome:
        names = [name for name in self._programs if name in case.stores]
        for name in names:
            self._tenants[name].prefetch = "auto" if case.prefetches else "off"
        seen: list[Any] = []

        @contextlib.contextmanager
        def beside() -> Iterator[None]:
            is_ours = OURS in case.stores.values()
            with self._neighbors.running(on_fairfetch=is_ours, is_flooded=case.prefetches) as logs:
                seen.extend([logs, self._read(names)])
                yield
                seen.append(self._read(names))

        runs = time_together([self._loaded(name, case.stores[name]) for name in names], beside())
        return self._outcome(dict(zip(names, runs)), *seen)

    def _outcome(self, runs: dict[str, Run], logs: Logs, old: _Reading, new: _Reading) -> Outcome:
        cluster, began = self._cluster, old.time_ns
        ended = began + round(1e9 * max(run.seconds for run in runs.values()))
        moved = {host: new.traffic[host].since(old.traffic[host]) for host in old.traffic}
        sent = statistics.mean(moved[host].sent_bytes for host in cluster.servers)
        flooded = [shares.arrivals(each, np.array([began, ended])) for each in logs.floods]
        due, answered = logs.probe[(logs.probe[:, 0] >= began) & (logs.probe[:, 0] < ended)].T
        has_shares = len(logs.floods) == len(FLOODER_WEIGHTS)
        return Outcome(
            runs,
            {name: new.usage[name].since(old.usage[name]) for name in runs},
            {name: moved[cluster.nodes[self._tenants[name].node]] for name in runs},
            new.cpu_seconds - old.cpu_seconds,
            8 * sent / (new.time_ns - began) / cluster.gbps,
            sum(each.lost_packets for each in moved.values()),
            8 * BLOCK_SIZE * sum(np.sum(last - first) for first, last in flooded) / (ended - began),
            percentiles_ms((answered - due) / 1e9),
            shares.judge(logs.floods, FLOODER_WEIGHTS, began, ended) if has_shares else None,
        )


def run_cases(
    kinds: list[Any], settings: Settings, hosts: int, servers: int, gbps: float, runs: int
) -> Iterator[tuple[Case, Outcome]]:
    """Those that have any of these kinds of program, in turn."""
    with contextlib.ExitStack() as lifetime:
        folder = Path(lifetime.enter_context(tempfile.TemporaryDirectory(prefix="ff-bench-")))
        cluster = Cluster(list(map(Host, range(hosts))), servers, gbps, folder, lifetime)
        stage = _Stage(kinds, settings, cluster)
        for case in CASES * runs:
            if any(kind.name in case.stores for kind in kinds):
                yield case, stage.run(case)
