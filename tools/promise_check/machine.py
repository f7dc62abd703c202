"""One host of the cluster under test: its cluster file, and the processes that it runs."""
import json
import os
import select
import shutil
import signal
import subprocess
import sys
import time
import uuid
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from clock import now_ns

ROLES = ["clock", "etcd", "controller", "server", "meter", "agent", "client", "pager", "writer"]
# The client's threads: a step of workers.cpp, and a pause in microseconds. Beyond eight jobs, an
# agent plans for them on other threads.
LOADS = {"mixed": ["mix:300", "mix:300", "peek:200", "scan:500", "sealed:1000", "probe:5000",
                   "private:3000", "names:0", "wide:30000", "rows:20000", "rows:20000",
                   "counters:20000", "ranges:40000", "sums:40000", "sums:40000",
                   "--small-job", "pass:100000",
                   "epochs:1000", "wide:60000", "scan:2000", "peek:5000", "mix:2000",
                   "sealed:4000", "private:8000", "mix:4000", "batches:500000", "editions:1500000",
                   "rows:10000@16384", "rows:40000@16", "counters:10000", "counters:80000@4",
                   "watch:1000", "ranges:20000@64", "model:20000@128", "keeper:500000@16",
                   "forks:0@2048", "train:60000@2048", "train:150000@16", "serve:40000@1024",
                   "serve:80000@16", "pinned:80000@4096", "steady:3000", "snapshots:3000000",
                   "restores:500000", "restored:3000", "bulk:4000000", "sums:40000@128"],
         "crowd": ["crowd:0", "openers:0", "mix:200000", "--cache-blocks=256"],
         "stream": ["stream:0", "stream:0", "stream:0", "mix:100000", "probe:200000"],
         "light": ["mix:200000"]}
# Bulk threads, planner threads and partitions, which the agents take in turn.
AGENT_THREADS = [(1, 0, 4), (2, 1, 1), (2, 0, 2), (1, 1, 2)]
SERVER_DEMAND_THREADS = [2, 2, 2, 1]


def wait_until(seconds: float, condition: Callable[[], bool]) -> bool:
    deadline = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.05)
    return True


@dataclass
class Layout:
    """The same on every host. Hosts are IPv4 addresses."""
    clock: str
    controllers: list[str]
    servers: list[str]  # A host that is named twice runs two servers. The same goes for agents.
    nodes: list[str]
    gbps: float
    slowdown: int
    load: str
    one_core: bool = False
    crowd: int = 0  # So many of the nodes, the last, only read what the others among them read.

    def load_of(self, node: int) -> str:
        return "crowd" if node >= len(self.nodes) - self.crowd else self.load

    def hosts(self, role: str) -> list[str]:
        mixed = [host for node, host in enumerate(self.nodes) if self.load_of(node) == "mixed"]
        return {"etcd": self.controllers, "controller": self.controllers, "server": self.servers,
                "meter": self.servers if self.crowd else [], "agent": self.nodes,
                "client": self.nodes, "pager": mixed, "writer": mixed}[role]

    def server_address(self, number: int, admin: bool = False) -> str:
        host = self.servers[number]
        return f"{host}:{7410 + 100 * self.servers[:number].count(host) + admin}"

    def cluster_file(self, number: int = 0) -> str:
        """With the threads of the server and the agent that have this number."""
        lines = ['secret_file = "secret"', f"link = {{gbps = {self.gbps}}}",
                 'etcd_tls = {authority = "etcd.crt", certificate = "etcd.crt", key = "etcd.key"}']
        if self.one_core:
            lines += [f"{role}_cpu = {{bulk_threads = 0, spin = false}}"
                      for role in ("server", "agent")]
        elif self.load == "mixed":
            bulk, planners, partitions = AGENT_THREADS[number % len(AGENT_THREADS)]
            spin = json.dumps(self.load_of(number) != "crowd")
            demand = SERVER_DEMAND_THREADS[number % len(SERVER_DEMAND_THREADS)]
            lines += [f"agent_cpu = {{bulk_threads = {bulk}, planner_threads = {planners}, "
                      f"partitions = {partitions}, spin = {spin}}}",
                      f"server_cpu = {{demand_threads = {demand}}}"]
        if self.slowdown != 1:
            lines.append("[timing]")
            defaults = {"lease": 500, "heartbeat": 50, "suspect": 300, "retry": 5}
            lines += [f"{key}_ms = {ms * self.slowdown}" for key, ms in defaults.items()]
        for host in self.controllers:
            lines += ["[[etcd]]", f'endpoint = "https://{host}:7479"', "[[controller]]",
                      f'address = "{host}:7400"', f'admin = "{host}:7401"']
        for index in range(len(self.servers)):
            lines += ["[[server]]", f'address = "{self.server_address(index)}"',
                      f'admin = "{self.server_address(index, admin=True)}"', 'capacity = "2GiB"']
        for index, host in enumerate(self.nodes):
            port = 7420 + self.nodes[:index].count(host)
            lines += ["[[node]]", f'admin = "{host}:{port}"', 'cache_limit = "512MiB"']
        return "\n".join(lines) + "\n"


@dataclass
class Machine:
    layout: Layout
    name: str
    data: Path  # The cluster's own files, which a power loss may hit.
    record: Path  # The evidence, which must survive one.

    def ids(self, role: str) -> list[int]:
        if role == "clock":
            return [0]
        return [i for i, host in enumerate(self.layout.hosts(role)) if host == self.name]

    def note(self, text: str) -> None:
        with open(self.record / "notes.txt", "a") as file:
            print(now_ns(), text, file=file)

    def spawn(self, role: str, number: int, command: list[str]) -> None:
        with open(self.record / f"{role}-{number}.log", "a") as log:
            child = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log,
                                     env=self.environment(), start_new_session=True)
        (self.record / f"{role}-{number}.pid").write_text(str(child.pid))

    def environment(self) -> dict[str, str]:
        return os.environ | {"FAIRFETCH_DIR": str(self.data), "ETCDCTL_API": "3"}

    def pid(self, role: str, number: int) -> int | None:
        """Only while the process that this host started still runs."""
        try:
            pid = int((self.record / f"{role}-{number}.pid").read_text())
            log = Path(f"/proc/{pid}/fd/1").readlink()
        except OSError:
            return None
        return pid if log == self.record / f"{role}-{number}.log" else None

    def send(self, role: str, number: int, which: signal.Signals) -> None:
        if pid := self.pid(role, number):
            os.kill(pid, which)

    def stop(self, role: str, number: int, which: signal.Signals = signal.SIGTERM) -> None:
        pid = self.pid(role, number)
        if pid is None:
            if role != "etcd":
                self.note(f"PROBLEM {role} {number} ended by itself")
            return
        # It holds its locks and ports until its last thread has ended, which only this shows.
        with open(os.pidfd_open(pid), "rb") as process:
            os.kill(pid, which)
            if not select.select([process], [], [], 30)[0]:
                self.note(f"PROBLEM {role} {number} does not stop")
                os.kill(pid, signal.SIGKILL)
                select.select([process], [], [], 30)

    def start(self, role: str, number: int) -> None:
        if self.pid(role, number):
            return
        if role == "etcd":
            state = "existing" if (self.record / f"etcd-{number}.log").exists() else "new"
            command = self.etcd_command(number, state)
        elif role == "clock":
            command = self.clock_command()
        elif role == "client":
            load = LOADS[self.layout.load_of(number)]
            command = self.client_command(number) + ["--thread", *load]
        elif role == "writer":
            command = self.client_command(number, sealed="check/sealed") + [
                f"--credential-file={self.data}/credential-writer-{number}", "--shared", "",
                "--cache-blocks=16", "--thread=lone:1000"]
        elif role == "meter":
            command = [sys.executable, str(Path(__file__).with_name("meter.py")), self.name,
                       str(self.record / "relayed.txt"), f"{self.data}/cluster.toml"]
        elif role == "pager":
            command = [sys.executable, str(Path(__file__).with_name("paging.py")), str(number),
                       str(self.record / f"{number}.paging")]
        else:
            file = "cluster.toml" if role == "controller" else f"{role}-{number}.toml"
            command = ["fairfetch", role, f"--config={self.data}/{file}", f"--id={number}"]
        self.spawn(role, number, command)

    def clock_command(self) -> list[str]:
        command = [sys.executable, str(Path(__file__).with_name("clock.py"))]
        if self.name == self.layout.clock:
            return command + ["serve", self.name]
        period_s = max(0.05, len(self.layout.nodes) / 200)
        return command + ["ask", self.layout.clock, str(self.record / "clock.bin"), str(period_s)]

    def client_command(self, number: int, label: str = "", sealed: str = "") -> list[str]:
        sealed = sealed or (f"sealed-{number}" if self.layout.load == "stream" else "sealed")
        record = self.record / f"{number}-{label or uuid.uuid4().hex[:8]}.calls"
        return ["promise_client", str(record), f"--node={number}",
                f"--timeout-ms={2000 * self.layout.slowdown}", f"--sealed={sealed}"]

    def etcd_command(self, number: int, state: str) -> list[str]:
        members = [f"m{i}=https://{host}:7480" for i, host in enumerate(self.layout.controllers)]
        tls = [f"--{side}{flag}" for side in ("", "peer-")
               for flag in ("client-cert-auth", f"trusted-ca-file={self.data}/etcd.crt",
                            f"cert-file={self.data}/etcd.crt", f"key-file={self.data}/etcd.key")]
        return ["etcd", f"--name=m{number}", f"--data-dir={self.data}/etcd", "--pre-vote",
                f"--listen-client-urls=https://{self.name}:7479",
                f"--advertise-client-urls=https://{self.name}:7479",
                f"--listen-peer-urls=https://{self.name}:7480",
                f"--initial-advertise-peer-urls=https://{self.name}:7480",
                f"--initial-cluster={','.join(members)}", f"--initial-cluster-state={state}",
                "--auto-compaction-mode=revision", "--auto-compaction-retention=1000",
                "--logger=zap", "--log-level=warn", *tls]

    def run(self, *command: str) -> subprocess.CompletedProcess[str]:
        return subprocess.run(command, env=self.environment(), capture_output=True, text=True)

    def replace_etcd(self, number: int) -> None:
        """Removes the member, adds it again as a learner, and promotes it once it has caught up."""
        others = [f"https://{host}:7479" for host in self.layout.controllers if host != self.name]
        url = f"https://{self.name}:7480"

        def member(*words: str) -> subprocess.CompletedProcess[str]:
            return self.run("etcdctl", f"--endpoints={','.join(others)}", "member", *words,
                            f"--cacert={self.data}/etcd.crt", f"--cert={self.data}/etcd.crt",
                            f"--key={self.data}/etcd.key")

        def own_id() -> str:
            rows = member("list").stdout.splitlines()
            return next((row.split(",")[0] for row in rows if url in row), "")

        def add() -> bool:
            member("remove", own_id())
            return member("add", f"m{number}", f"--peer-urls={url}", "--learner").returncode == 0

        self.stop("etcd", number, signal.SIGKILL)
        shutil.rmtree(self.data / "etcd", ignore_errors=True)
        added = wait_until(60, add)
        self.spawn("etcd", number, self.etcd_command(number, "existing"))
        if not added or not wait_until(60, lambda: member("promote", own_id()).returncode == 0):
            self.note(f"PROBLEM etcd {number} can't be replaced")

    def is_restored(self) -> bool:
        """Whether the docs say that another server may now be lost."""
        status = json.loads(self.run("fairfetch", "status", "--json").stdout or "{}")
        if status.get("lost_shards"):
            self.note(f"PROBLEM status reports {status['lost_shards']} lost shards")
        return (status.get("degraded_shards") == 0 and not status["problems"]
                and all(server["up"] for server in status["servers"]))
