"""Timed phases of load, for a cluster of any size. Each host runs its part by the wall clock."""
import json
import os
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace
from pathlib import Path

import bare_tcp
from machine import Machine
from scrape import Scrape

REGION_BLOCKS = 8192
CREATE = f"--create-sealed={REGION_BLOCKS}"
ATTACH_S = 4
SETTLE_S = 2  # Figures leave out this much of a phase's start.
PROBING_NODES = 10
HOT_SERVER, KILLED_SERVER = 0, 1
# Weight and accuracy. Rival i runs on node i.
RIVALS = [(1, 0.15), (1, 1.0), (2, 0.5), (4, 0.15), (4, 1.0), (16, 0.3)]
# In each cycle of the phase "slices", in seconds. What was asked for drains after the load.
LOADED, BASELINE, CONTROL = (0, 2), (3.2, 4.6), (4.6, 6)
CYCLE_S, CYCLES = 6, 5
# Two on each node, in turn: the region, and the pause after each step, in microseconds.
JOBS = {"columns": ("own", 0), "sample": ("check/sealed", 20_000),
        "rank": ("check/sealed", 0), "lookups": ("check/sealed", 20_000)}
UPDATING_NODES = 8  # One node in so many also gathers and updates shared rows.


@dataclass
class Phase:
    baseline: str = ""  # The same phase without prefetching.
    scans: bool = False  # Each node's tenant scans a region of its own with three threads.
    incast: bool = False  # Three nodes in four scan the hot server's region instead, together.
    jobs: bool = False  # Graph, embedding and columnar jobs instead of the scans.
    prefetch: bool = True
    readahead: bool = False
    flooder: bool = False
    rivals: bool = False
    slices: bool = False  # The rivals come and go, and the probes are open loop.
    probes: bool = True
    kill: bool = False
    repin: bool = False  # Loads the hot server's regions again, since a kill moves their shards.
    seconds: int = 10


PHASES = {"idle": Phase(probes=False),
          "quiet": Phase(),
          "rivals": Phase("quiet", rivals=True),
          "slices": Phase(rivals=True, slices=True, seconds=CYCLE_S * CYCLES),
          "off": Phase(scans=True, prefetch=False),
          "control": Phase("off", scans=True, prefetch=False),
          "scans": Phase("off", scans=True),
          "flood": Phase("off", scans=True, flooder=True),
          "incast-off": Phase(scans=True, incast=True, prefetch=False),
          "incast": Phase("incast-off", scans=True, incast=True),
          "kill-off": Phase(scans=True, kill=True, prefetch=False, seconds=20),
          "kill": Phase("kill-off", scans=True, flooder=True, kill=True, seconds=20),
          "jobs-off": Phase(jobs=True, prefetch=False),
          "jobs-control": Phase("jobs-off", jobs=True, prefetch=False),
          "jobs-readahead": Phase("jobs-off", jobs=True, flooder=True, readahead=True),
          "jobs": Phase("jobs-off", jobs=True, flooder=True),
          "repin": Phase(probes=False, repin=True, seconds=20)}


def kind_of(phase: str) -> str:
    return max((name for name in PHASES if phase.endswith(name)), key=len)


@dataclass
class Client:
    label: str
    tenant: str
    region: str
    words: list[str]
    shared: str = ""


def start(machine: Machine, node: int, client: Client) -> subprocess.Popen[bytes]:
    credential = (machine.data / f"credential-{client.tenant}" if client.tenant
                  else machine.data / "credential").read_text().strip()
    command = machine.client_command(node, client.label, client.region)
    return subprocess.Popen([*command, "--shared", client.shared, *client.words],
                            env=machine.environment() | {"FAIRFETCH_CREDENTIAL": credential})


def add_tenant(machine: Machine, name: str, weight: int = 1) -> None:
    added = machine.run("fairfetch", "tenant", "add", name, f"--weight={weight}")
    granted = machine.run("fairfetch", "region", "grant", "check/*", name)
    if added.returncode or granted.returncode:
        raise SystemExit(added.stderr + granted.stderr)
    (machine.data / f"credential-{name}").write_text(added.stdout)


def pinned_loads() -> list[Client]:
    pinned = [CREATE, f"--pin={HOT_SERVER}"]
    return [Client("load-hot", "", "hot", pinned),
            Client("load-link", "", "link", [*pinned, "--unsealed"])]


def load(machine: Machine) -> None:
    def load_node(node: int) -> None:
        add_tenant(machine, f"node-{node}")
        loads = [Client("load-own", f"node-{node}", "own", [CREATE])]
        if node < len(RIVALS):
            add_tenant(machine, f"rival-{node}", RIVALS[node][0])
        if node == 0:
            add_tenant(machine, "flooder")
            loads += pinned_loads()
        if any(start(machine, node, client).wait() for client in loads):
            raise SystemExit("a region could not be loaded")
    with ThreadPoolExecutor() as pool:
        list(pool.map(load_node, machine.ids("client")))


def jobs(phase: Phase, node: int, policy: list[str]) -> list[Client]:
    found = []
    for label in list(JOBS)[node % 2 * 2:][:2]:
        region, pause_us = JOBS[label]
        step = "hinted" if label == "lookups" and phase.prefetch else label
        found.append(Client(label, f"node-{node}", region,
                            [*policy, "--cache-blocks=512", f"--thread={step}:{pause_us}"]))
    if node % UPDATING_NODES == 0:
        found.append(Client("updates", "", "sealed", [*policy, "--thread=rows:500000"], "shared"))
    return found


def clients(phase: Phase, node: int) -> list[Client]:
    found = pinned_loads() if phase.repin and node == 0 else []
    policy = [] if phase.prefetch else ["--no-prefetch"]
    policy += ["--readahead"] if phase.readahead else []
    if phase.jobs:
        found += jobs(phase, node, policy)
    elif phase.incast and node % 4 != 0:
        found.append(Client("scan", f"node-{node}", "check/hot", [*policy, "--thread=incast:0"]))
    elif phase.scans:
        found.append(Client("scan", f"node-{node}", "own", policy + ["--thread=stream:0"] * 3))
    flood = ["--no-prefetch", "--cache-blocks=4096", "--thread=flood:10000"]
    if phase.flooder and node == 0:
        found.append(Client("flooder", "flooder", "check/sealed", [*flood, "--accuracy=0.15"]))
    if phase.slices:
        flood += ["--slices", str(1000 * LOADED[1]), str(1000 * CYCLE_S)]
    if phase.rivals and node < len(RIVALS):
        found.append(Client("rival", f"rival-{node}", "check/link",
                            [*flood, f"--accuracy={RIVALS[node][1]}"]))
    probe = ["--no-prefetch", "--cache-blocks=16"]
    if phase.slices and node < PROBING_NODES:
        found.append(Client("bystander", "", "link", [*probe, *["--thread=arrivals:0"] * 4]))
    elif phase.probes and node < PROBING_NODES:
        found += [Client("probe", "", "sealed", [*probe, "--thread=probe:20000"]),
                  Client("bystander", "", "link", [*probe, "--thread=probe:40000"])]
    return found


def host_counters() -> dict[str, float]:
    """The packets on the busiest device, and the time for which a hypervisor held the host up."""
    devices = [line.split() for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
    stolen_ticks = int(Path("/proc/stat").read_text().split()[8])
    return {"packets": max(int(row[2]) + int(row[10]) for row in devices if row[0] != "lo:"),
            "stolen_s": stolen_ticks / os.sysconf("SC_CLK_TCK")}


def sample(machine: Machine, role: str, number: int) -> dict[str, float]:
    """One daemon's counters. Empty if it is not running."""
    pid = machine.pid(role, number)
    if pid is None:
        return {}
    stat = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()
    found = {"s": time.monotonic(), "threads": int(stat[17]),
             "cpu_s": (int(stat[11]) + int(stat[12])) / os.sysconf("SC_CLK_TCK"),
             "files": len(os.listdir(f"/proc/{pid}/fd")),
             "resident_mib": int(stat[21]) * os.sysconf("SC_PAGESIZE") / 2**20} | host_counters()
    if role == "server":
        admin = machine.layout.server_address(number, admin=True)
        page = Scrape(admin, f"{machine.data}/cluster.toml", timeout_s=10)
        found |= {"blocks": page.total("_demand_blocks_total", "_prefetch_blocks_total"),
                  "prefetches": page.total("_prefetch_blocks_total"),
                  "bytes": page.total("_wire_bytes_total")}
    return found


def sleep_until(unix_s: float) -> None:
    time.sleep(max(0, unix_s - time.time()))


def run_phase(machine: Machine, name: str, phase: Phase, from_s: int) -> None:
    sleep_until(from_s - ATTACH_S)
    children = [start(machine, node, replace(client, label=f"{name}.{client.label}",
                                             words=[*client.words, f"--from={from_s}"]))
                for node in machine.ids("client") for client in clients(phase, node)]
    if phase.slices:
        bare_tcp.start(machine, HOT_SERVER, name, from_s, phase.seconds)
    sleep_until(from_s)
    if machine.name == machine.layout.clock:
        machine.note(f"FAULT {name}")
    sleep_until(from_s + SETTLE_S)
    daemons = [(role, number) for role in ("controller", "server", "agent")
               for number in machine.ids(role)]
    before = [sample(machine, *daemon) for daemon in daemons]
    is_killed = phase.kill and KILLED_SERVER in machine.ids("server")
    if is_killed:
        machine.stop("server", KILLED_SERVER, signal.SIGKILL)
    sleep_until(from_s + phase.seconds)
    with open(machine.record / "samples.txt", "a") as file:
        for daemon, first in zip(daemons, before):
            print(json.dumps([name, *daemon, first, sample(machine, *daemon)]), file=file)
    for child in children:
        child.terminate()
    if any([child.wait() for child in children]):
        machine.note(f"PROBLEM a client failed in {name}")
    if is_killed:
        machine.start("server", KILLED_SERVER)


def play(machine: Machine, start_s: int, names: list[str], prefix: str) -> None:
    if time.time() > start_s:
        machine.note(f"PROBLEM {machine.name} began the phases late")
    for name in names:
        run_phase(machine, prefix + name, PHASES[name], start_s + ATTACH_S)
        start_s += ATTACH_S + PHASES[name].seconds
