"""The main job's hosts: network namespaces on one switch, with cores and a token bucket each way.

They are made under `run_isolated`, which also removes them.
"""

import dataclasses
import json
import operator
import os
import subprocess
from pathlib import Path
from typing import NamedTuple, Sequence

from isolation import enter_network

# A bucket must hold what a late timer leaves unsent, and TCP's largest segments, to reach its rate.
BURST_SECONDS = 0.00025
LEAST_BURST_BYTES = 128 << 10
# Deep enough to lose nothing. A lost packet would cost the alternatives, which have only TCP to
# pace them, more than it would cost fairfetch.
QUEUE_BYTES = 256 << 20

SERVER_CORES, PROGRAM_CORES, FLOODER_CORES = 2, 4, 6  # The flooder's nodes have those together.


class Layout(NamedTuple):
    """The controller and the probe have one host each besides these, with one core."""

    servers: int
    programs: int
    flooding_nodes: int

    @property
    def _counts(self) -> list[int]:
        flooder = FLOODER_CORES if self.flooding_nodes else 0
        return [1, *[SERVER_CORES] * self.servers, *[PROGRAM_CORES] * self.programs, 1, flooder]

    @property
    def cores_needed(self) -> int:
        return sum(self._counts)

    def cores(self, available: Sequence[int]) -> list[Sequence[int]]:
        """For the controller, the servers, the programs, the probe and the flooder's nodes.

        If there are too few, every host may use all.
        """
        is_shared, parts, left = len(available) < self.cores_needed, [], available
        for count in self._counts:
            parts.append(available if is_shared else left[:count])
            left = left[count:]
        return parts[:-1] + parts[-1:] * self.flooding_nodes


class Traffic(NamedTuple):
    sent_bytes: int
    received_bytes: int
    lost_packets: int

    def since(self, old: "Traffic") -> "Traffic":
        return Traffic(*map(operator.sub, self, old))


def _ip(lines: list[str], launcher: Sequence[str] = ()) -> None:
    subprocess.run([*launcher, "ip", "-batch", "-"], input="\n".join(lines).encode(), check=True)


def _address(number: int) -> str:
    return f"192.0.2.{number}"


def _hardware_address(number: int) -> str:
    return f"02:00:00:00:00:{number:02x}"


def _set_up(device: str, number: int, numbers: range) -> list[str]:
    """Neighbours are entered by hand, since all namespaces share room for 1,024 learned ones."""
    return [
        f"link set {device} address {_hardware_address(number)} up",
        "link set lo up",
        f"address add {_address(number)}/24 dev {device}",
        *(f"neigh add {_address(n)} lladdr {_hardware_address(n)} dev {device}" for n in numbers),
    ]


@dataclasses.dataclass(unsafe_hash=True)
class Machine:
    address: str
    launcher: Sequence[str] = dataclasses.field(default=(), compare=False)  # Runs a command there.


class Host(Machine):
    def __init__(self, number: int, numbers: range, cores: Sequence[int], folder: Path) -> None:
        self.address, self.cores = _address(number), cores
        self.namespace, self._port = folder / f"host-{number}", f"port{number}"
        self.namespace.touch()
        subprocess.run(["unshare", f"--net={self.namespace}", "true"], check=True)
        self._inside = ["nsenter", f"--net={self.namespace}"]
        self.launcher = [*self._inside, "taskset", "-c", ",".join(map(str, cores))]
        peer = f"peer name wire netns {self.namespace}"
        _ip([f"link add {self._port} up master switch type veth {peer}"])
        _ip(_set_up("wire", number, numbers), self._inside)

    def _tc(self, verb: str, how: str = "") -> list[bytes]:
        """On the way out, and then on the way in."""
        ends: dict[str, list[str]] = {"wire": self._inside, self._port: []}
        return [
            subprocess.check_output([*at, *f"tc -json -stats qdisc {verb} dev {end} {how}".split()])
            for end, at in ends.items()
        ]

    def limit(self, gbps: float) -> None:
        burst = max(round(gbps * 1e9 / 8 * BURST_SECONDS), LEAST_BURST_BYTES)
        self._tc("replace", f"root tbf rate {gbps}gbit burst {burst} limit {QUEUE_BYTES}")

    def traffic(self) -> Traffic:
        """As the buckets have counted it, with all headers."""
        out, into = (json.loads(text)[0] for text in self._tc("show"))
        return Traffic(out["bytes"], into["bytes"], out["drops"] + into["drops"])

    def enter(self) -> None:
        """Moves the calling thread here, with those that it starts later."""
        enter_network(self.namespace)
        os.sched_setaffinity(0, self.cores)

    def has(self, pid: int) -> bool:
        return self.namespace.samefile(f"/proc/{pid}/ns/net")


def make_hosts(cores: list[Sequence[int]], gbps: float, folder: Path) -> list[Host]:
    """The caller stays on the switch, from which it reaches them all."""
    numbers = range(1, len(cores) + 2)
    _ip(["link add switch type bridge", *_set_up("switch", numbers[-1], numbers)])
    hosts = [Host(number, numbers, own, folder) for number, own in zip(numbers, cores)]
    for host in hosts:
        host.limit(gbps)
    return hosts
