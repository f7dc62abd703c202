"""One fairfetch cluster across the main job's hosts, and each tenant's view of those hosts."""

import contextlib
import functools
import itertools
import json
import os
import re
import subprocess
import time
import urllib.request
from pathlib import Path
from typing import Any, Generic, NamedTuple, Sequence, TypeVar

from network import Machine
from testbed import COMMAND, START_SECONDS, Testbed

from fairfetch import BLOCK_SIZE

PORT, ADMIN_PORT = 7400, 7401
FIRST_STORE_PORT = 8000  # Each node's tenant has ten, for its other stores' servers.

Host = TypeVar("Host", bound=Machine)


class Cluster(Generic[Host]):
    def __init__(self, hosts: list[Host], servers: int, gbps: float, folder: Path) -> None:
        """The first host has the controller. The servers follow, and the rest are nodes."""
        self.control, self.servers, self.nodes = hosts[0], hosts[1:1 + servers], hosts[1 + servers:]
        self.gbps, self.directory = gbps, folder / "cluster"
        self.daemons: list["subprocess.Popen[bytes]"] = []

    def start(self, hosts: list[Host], memory_bytes: int, secret: bytes = b"") -> None:
        """The daemons of those hosts. The memory is each one's. With no secret, it makes one."""
        self.directory.mkdir(0o700)
        (self.directory / "cluster.toml").write_text(self._cluster_file(memory_bytes))
        if secret:
            (self.directory / "secret").touch(0o600)
            (self.directory / "secret").write_bytes(secret)
        else:
            self.call("secret", str(self.directory / "secret"))
        if self.control in hosts:
            self._start_etcd()
        roles = {"controller": [self.control], "server": self.servers, "agent": self.nodes}
        for role, own in roles.items():
            for number, host in enumerate(own):
                if host in hosts:
                    words = [COMMAND, role, "--config", "cluster.toml", "--id", str(number)]
                    self._start(f"{role}-{number}", host, words)

    def stop(self) -> None:
        """Without saving. In namespaces of their own, the daemons end with those."""
        for daemon in self.daemons:
            daemon.kill()
            daemon.wait()

    @functools.cached_property
    def _metrics_token(self) -> str:
        return self.call("metrics-token")

    def _cluster_file(self, memory_bytes: int) -> str:
        """It describes the hosts and the links, and leaves all else to the defaults."""

        def entries(hosts: list[Host], more: str) -> str:
            entry = f'{{admin = "HOST:{ADMIN_PORT}", {more}}}'
            return f"[{', '.join(entry.replace('HOST', host.address) for host in hosts)}]"

        address, memory = f'address = "HOST:{PORT}"', f'"{memory_bytes >> 20}MiB"'
        return f"""
            secret_file = "secret"
            etcd = [{{endpoint = "unix:{self.directory}/etcd:0"}}]
            link = {{gbps = {self.gbps}}}
            controller = {entries([self.control], address)}
            server = {entries(self.servers, f"{address}, capacity = {memory}")}
            node = {entries(self.nodes, f"cache_limit = {memory}")}
        """

    def _start(self, name: str, host: Host, words: list[str]) -> None:
        with open(self.directory / f"{name}.log", "wb") as log:
            words = [*host.launcher, *words]
            self.daemons.append(subprocess.Popen(words, cwd=self.directory, stdout=log, stderr=log))

    def _start_etcd(self) -> None:
        client, peer = "unix://etcd:0", "unix://etcd-peer:0"
        self._start("etcd", self.control, [
            "etcd", "--data-dir=etcd", f"--initial-cluster=default={peer}",
            f"--listen-client-urls={client}", f"--advertise-client-urls={client}",
            f"--listen-peer-urls={peer}", f"--initial-advertise-peer-urls={peer}",
        ])

    def wait_until_ready(self) -> None:
        """On the controller's machine."""
        deadline, said = time.monotonic() + START_SECONDS, ""
        while time.monotonic() < deadline:
            try:
                status = json.loads(said := self.call("status", "--json"))
                daemons = len(self.daemons) - 1  # Those that were started here, but for etcd.
                if status.get("balanced") and len(status["processes"]) == daemons:
                    return
            except RuntimeError as error:
                said = str(error)
            time.sleep(0.05)
        raise RuntimeError(f"the cluster did not start: {said}")

    def call(self, *arguments: str) -> str:
        """Runs an operator's command."""
        environment = os.environ | {"FAIRFETCH_CONFIG": str(self.directory / "cluster.toml")}
        ended = subprocess.run([COMMAND, *arguments], env=environment, capture_output=True)
        if ended.returncode != 0:
            raise RuntimeError(ended.stderr.decode())
        return ended.stdout.decode().strip()

    def metrics(self, host: Host) -> dict[str, float]:
        """Of its daemon, by name and labels."""
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        opener.addheaders = [("Authorization", f"Bearer {self._metrics_token}")]
        with opener.open(f"http://{host.address}:{ADMIN_PORT}/metrics") as page:
            found = re.findall(r"^fairfetch_(\S+) (\S+)$", page.read().decode(), re.MULTILINE)
        return {name: float(value) for name, value in found}


class Usage(NamedTuple):
    """As a tenant's agent has measured it."""

    prefetched_bytes: float
    miss_p99_ms: float  # Since the last look.

    def since(self, old: "Usage") -> "Usage":
        return Usage(self.prefetched_bytes - old.prefetched_bytes, self.miss_p99_ms)


class Tenancy(Testbed):
    """A tenant with a node of its own. Every store has one server on each of the servers' hosts."""

    has_links = True

    def __init__(self, cluster: Cluster[Any], name: str, node: int, weight: float = 1) -> None:
        folder = cluster.directory.parent / name
        super().__init__(len(cluster.servers), folder, contextlib.ExitStack())
        self.folder.mkdir()
        self.host, self._ports = cluster.nodes[node], itertools.count(FIRST_STORE_PORT + 10 * node)
        self.cluster, self.node, self.directory = cluster, node, cluster.directory
        self.credential = cluster.call("tenant", "add", name, "--weight", str(weight))
        tenants = json.loads(cluster.call("tenant", "list", "--json"))
        self._id: int = next(each["id"] for each in tenants if each["name"] == name)

    def start_fairfetch(self, nodes: int = 1) -> list[int]:
        """It is running, and its processes work for all tenants."""
        return []

    def _places(self) -> list[tuple[str, int, Sequence[str]]]:
        port = next(self._ports)
        return [(host.address, port, host.launcher) for host in self.cluster.servers]

    def usage(self) -> Usage:
        """An agent has no figures for a tenant until that has had a job there."""
        metrics = self.cluster.metrics(self.host)
        used, wasted, p99_us = (
            metrics.get(f'agent_tenants_{name}{{tenant="{self._id}"}}', 0)
            for name in ("used_prefetches_total", "wasted_prefetches_total", "demand_p99_us")
        )
        return Usage(BLOCK_SIZE * (used + wasted), p99_us / 1e3)
