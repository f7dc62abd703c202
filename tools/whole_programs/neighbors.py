"""The tenants beside the main job's programs, a flooder and a probe: see native/neighbor.cpp."""

import subprocess
import time
from typing import Callable, NamedTuple, Sequence, Union

import numpy as np
from arrays import Array
from network import Host
from tenancy import Cluster, Tenancy
from testbed import Server

from fairfetch._core.abi import PREFIX

# A share can be judged only between tenants that are both backlogged, as the programs seldom are.
# So on fairfetch the flooder is two tenants, which together weigh as much as any other.
FLOODER_WEIGHTS = 1 / 3, 2 / 3
# Before the programs start. Accuracies, and TCP's estimates of the links, need time to settle.
LEAD_SECONDS = 1

Stop = Callable[[], Array]  # Ends a process, and gives its lines.
Servers = Sequence[Union[int, Server]]  # The ids of fairfetch's, or else parameter servers.


class Logs(NamedTuple):
    """Each process's lines."""

    probe: Array
    bare_probe: Array  # On plain TCP, over the same links and cores.
    floods: list[list[Array]]  # By tenant and node: a time, and the blocks from each server.
    dry_scans: list[Array]  # A time, and how often a scan has had no hint left waiting.


def _command(role: str, tenant: Tenancy, node: int, servers: Servers) -> list[str]:
    words = [*tenant.cluster.nodes[node].launcher, str(PREFIX / "bin/neighbor"), role]
    if places := [(each.host, each.port) for each in servers if isinstance(each, Server)]:
        return [*words, "tcp", *(str(word) for place in places for word in place)]
    return [*words, "fairfetch", str(node), *map(str, servers)]


def load(tenant: Tenancy, node: int, servers: Servers) -> None:
    subprocess.run(_command("load", tenant, node, servers), env=tenant.environment, check=True)


def start(role: str, tenant: Tenancy, node: int, servers: Servers) -> Stop:
    command, pipe = _command(role, tenant, node, servers), subprocess.PIPE
    process = subprocess.Popen(command, env=tenant.environment, stdin=pipe, stdout=pipe)
    if not process.stdout or process.stdout.readline() != b"ready\n":
        raise RuntimeError(f"the {role} did not start")

    def stop() -> Array:
        lines = process.communicate()[0].decode().splitlines()
        if process.returncode != 0:
            raise RuntimeError(f"the {role} has failed")
        return np.loadtxt(lines, np.int64, ndmin=2)

    return stop


class Neighbors:
    def __init__(self, cluster: Cluster[Host], first_node: int) -> None:
        """The probe gets that node, and the flooder all that follow it."""
        self._flooding_nodes = range(first_node + 1, len(cluster.nodes))
        self._probe = Tenancy(cluster, "probe", first_node)
        self._flooders = [
            Tenancy(cluster, f"flooder-{number}", first_node, weight)
            for number, weight in enumerate(FLOODER_WEIGHTS)
        ]
        # Servers of their own, so that they share only links with the programs' alternatives.
        self._theirs: Servers = self._probe.start_parameter_servers()
        self._ours: Servers = range(len(cluster.servers))
        load(self._probe, first_node, self._theirs)
        for tenant in self._probe, *self._flooders:
            load(tenant, first_node, self._ours)

    def start(self, *, on_fairfetch: bool, is_flooded: bool) -> Callable[[], Logs]:
        """Gives the call that stops them. On the alternatives, the probe is the bare probe too."""
        probe = self._probe, self._probe.node
        servers = self._ours if on_fairfetch else self._theirs
        probes = [start("probe", *probe, servers)]
        if on_fairfetch:
            probes.append(start("light-probe", *probe, self._theirs))
        floods = [
            [start("flood", tenant, node, servers) for node in self._flooding_nodes]
            for tenant in (self._flooders if on_fairfetch else self._flooders[:1])
            if is_flooded and self._flooding_nodes
        ]
        time.sleep(LEAD_SECONDS)

        def stop() -> Logs:
            probed = [each() for each in probes]
            flooded = [[each() for each in tenant] for tenant in floods]
            arrivals = [[np.delete(log, 1, 1) for log in tenant] for tenant in flooded]
            dry_scans = [log[:, :2] for tenant in flooded for log in tenant]
            return Logs(probed[0], probed[-1], arrivals, dry_scans)

        return stop
