"""The main job's hosts: network namespaces on one switch, with a token bucket each way."""

import ctypes
import json
import operator
import os
import subprocess
import sys
import tempfile
import uuid
from pathlib import Path
from typing import Any, NamedTuple

from fairfetch._abi import PREFIX

# A bucket must hold what a late timer leaves unsent, and TCP's largest segments, to reach its rate.
BURST_SECONDS = 0.00025
LEAST_BURST_BYTES = 128 << 10
# Deep enough to lose nothing. A lost packet would cost the alternatives, which have only TCP to
# pace them, more than it would cost fairfetch.
QUEUE_BYTES = 256 << 20
_CLONE_NEWNET = 0x40000000


def restart_on_a_switch(hosts: int) -> None:
    """Replaces this process with one that has so many `Host`s, unless it is that one."""
    if "IN_NAMESPACE" not in os.environ:
        script = Path(__file__).with_name("hosts.sh")
        scratch = Path(tempfile.gettempdir(), f"ff-hosts-{uuid.uuid4()}")
        os.execl(script, script, PREFIX, scratch, str(hosts), sys.executable, *sys.argv)


class Traffic(NamedTuple):
    sent_bytes: int
    received_bytes: int
    lost_packets: int

    def since(self, old: "Traffic") -> "Traffic":
        return Traffic(*map(operator.sub, self, old))


class Host:
    def __init__(self, number: int) -> None:
        """From 0."""
        self.address = f"192.0.2.{number + 1}"
        self.launcher = ["nsenter", f"--net=/run/netns/{self.address}"]
        self._ends = {"wire": f"-netns {self.address}", f"port{number + 1}": ""}

    def _tc(self, verb: str, how: str = "") -> list[bytes]:
        """On the way out, and then on the way in."""
        return [
            subprocess.check_output(f"tc -json -stats {place} qdisc {verb} dev {end} {how}".split())
            for end, place in self._ends.items()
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
        libc: Any = ctypes.CDLL(None, use_errno=True)
        with open(f"/run/netns/{self.address}") as namespace:
            if libc.setns(namespace.fileno(), _CLONE_NEWNET) != 0:
                raise OSError(ctypes.get_errno(), f"can't enter {namespace.name}")
