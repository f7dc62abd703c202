"""Reads the hosts' evidence, and bounds the time of each call on the reference clock."""
import json
import lzma
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

Array = NDArray[Any]

# These mirror record.h and fairfetch.h.
STORED = [("start", "i8"), ("end", "i8"), ("value", "u8"), ("space", "u4"), ("block", "u4"),
          ("count", "u4"), ("kind", "u1"), ("status", "u1"), ("host", "u2")]
READ, WRITE, AUDIT, CALL, TICK, STATS, CONTROL, HINTED, WORKER, SHARED_HIT = range(1, 11)
IN_BAG, POOLED, TWINS, SNAPSHOT, CHECKPOINT, RESTORE = range(11, 17)
SHARED, SEALED, NAMES, FRESH, ROWS, COUNTERS, MODEL, KEPT = range(8)
TABLE_SPACES = STEPPED, STATES, RESTORED, RESTORED_STATES, SEALED_SUMS = range(8, 13)
SEALED_VALUE = 1
STATUSES = ["OK", "PENDING", "INVALID", "NOT_FOUND", "EXISTS", "DENIED", "OUT_OF_RANGE",
            "READ_ONLY", "FULL", "LIMIT", "UNAVAILABLE", "TIMEOUT", "WRITE_UNKNOWN", "DATA_LOST",
            "CORRUPT", "INTERNAL"]
OK, PENDING, NOT_FOUND, FULL = 0, 1, 3, 8
UNAVAILABLE, TIMEOUT, UNKNOWN, LOST, CORRUPT, INTERNAL = range(10, 16)

SECOND = 10**9
# How far two hosts' clock rates may differ. A record that contradicts this is refused.
DRIFT = 3e-4


class Clock:
    """Bounds on (reference time - this host's time), from (sent, reference, received) triples."""

    def __init__(self, probes: Array) -> None:
        probes = probes[np.argsort(probes[:, 2])]
        self.times = probes[:, 2].astype(float)
        slack = DRIFT * (self.times - probes[:, 0])
        self.low = probes[:, 1] - probes[:, 2] - slack
        self.high = probes[:, 1] - probes[:, 0] + slack
        if np.any(self.least(self.times) > self.most(self.times)):
            raise ValueError("a clock drifts faster than the check assumes")

    def envelope(self, offsets: Array, times: Array) -> Array:
        """For each time, the largest of the offsets, each less the drift since it was true."""
        from_before = np.maximum.accumulate(offsets + DRIFT * self.times)
        from_after = np.maximum.accumulate((offsets - DRIFT * self.times)[::-1])[::-1]
        index = np.searchsorted(self.times, times)
        return np.asarray(np.maximum(np.append(-np.inf, from_before)[index] - DRIFT * times,
                                     np.append(from_after, -np.inf)[index] + DRIFT * times))

    def least(self, times: Array) -> Array:
        return self.envelope(self.low, times)

    def most(self, times: Array) -> Array:
        return -self.envelope(-self.high, times)


@dataclass
class PagingRun:
    """One run of promise_pages, as paging.py noted it."""
    memory: str
    start_ns: int
    end_ns: int
    status: int
    pages: int
    message: str


@dataclass
class Host:
    name: str
    clock: Clock | None  # None for the reference itself.
    processes: list[Array]  # Each client's entries, on this host's clock.
    notes: list[tuple[int, str]]
    paging: list[PagingRun] = field(default_factory=list)
    relayed: list[tuple[int, int]] = field(default_factory=list)  # When, and how many blocks.

    def earliest(self, times: Array) -> Array:
        return times + (self.clock.least(times) if self.clock else 0.0)

    def latest(self, times: Array) -> Array:
        return times + (self.clock.most(times) if self.clock else 0.0)


def unpacked(path: Path) -> bytes:
    return lzma.decompress(path.read_bytes()) if path.exists() else b""


def entries_of(path: Path) -> Array:
    data = unpacked(path)
    entries = np.frombuffer(data, STORED, len(data) // np.dtype(STORED).itemsize)
    return np.asarray(entries[entries["kind"] != 0])


def is_client(process: Array) -> bool:
    """And not a forked worker, or one that only loads or audits."""
    return STATS in process["kind"]


def load_host(folder: Path, number: int) -> Host:
    settings = json.loads(unpacked(folder / "host.json.xz"))
    processes = []
    for path in sorted(folder.glob("*.calls.xz")):
        processes.append(entries_of(path))
        processes[-1]["host"] = number
    lines = [line.split(" ", 1) for line in unpacked(folder / "notes.txt.xz").decode().splitlines()]
    probes = np.frombuffer(unpacked(folder / "clock.bin.xz"), "i8").reshape(-1, 3)
    paging = [PagingRun(**json.loads(line)) for path in sorted(folder.glob("*.paging.xz"))
              for line in unpacked(path).splitlines()]
    meter = [line.split() for line in unpacked(folder / "relayed.txt.xz").splitlines()]
    is_reference = settings["name"] == settings["layout"]["clock"]
    return Host(settings["name"], None if is_reference else Clock(probes), processes,
                [(int(time), text) for time, text in lines], paging,
                [(int(time), int(blocks)) for time, blocks in meter])


@dataclass
class History:
    hosts: list[Host]
    deadline_ns: int
    has_crowd: bool = False

    def __post_init__(self) -> None:
        own = [np.concatenate([np.empty(0, STORED), *host.processes]) for host in self.hosts]
        self.calls = np.concatenate(own)
        # Each call began after `earliest`, and returned before `latest`.
        self.earliest = np.concatenate([h.earliest(c["start"]) for h, c in zip(self.hosts, own)])
        self.latest = np.concatenate([h.latest(c["end"]) for h, c in zip(self.hosts, own)])
        self.latest[self.calls["end"] == 0] = np.inf
        self.notes = sorted((float(host.earliest(np.array([time]))[0]), text)
                            for host in self.hosts for time, text in host.notes)
        self.origin = float(self.earliest.min())

    def distinct_notes(self) -> list[tuple[float, str]]:
        """A fault that hits every host of a role is noted by each. This has the first alone."""
        return [(time, text) for i, (time, text) in enumerate(self.notes)
                if i == 0 or "every" not in text or text != self.notes[i - 1][1]
                or time > self.notes[i - 1][0] + 3 * SECOND]

    def clocks(self, index: Array) -> Iterator[tuple[Array, Array]]:
        """Bounds on these calls' starts and ends: by the reference clock, and by each host's own.

        The latter orders that host's calls exactly, through whichever agent they went.
        """
        yield self.earliest[index], self.latest[index]
        calls = self.calls[index]
        for number in np.unique(calls["host"]):
            own = calls["host"] == number
            yield (np.where(own, calls["start"], -np.inf),
                   np.where(own & (calls["end"] != 0), calls["end"], np.inf))

    def relayed(self, start: float, end: float) -> int:
        """The blocks that servers passed on as relays in that time, by their own counters."""
        total = 0
        for host in self.hosts:
            times, blocks = np.array(host.relayed, "i8").reshape(-1, 2).T
            times = host.earliest(times)
            total += int(blocks[(start < times) & (times < end)].sum())
        return total

    def describe(self, index: int) -> str:
        call = self.calls[index]
        verb = {READ: "read", WRITE: "write", AUDIT: "audit", CALL: "call", CONTROL: "control call",
                WORKER: "worker", IN_BAG: "row in a bag", POOLED: "sum", TWINS: "twins' difference",
                SNAPSHOT: "snapshot", CHECKPOINT: "checkpoint", RESTORE: "restore"}[call["kind"]]
        times = [(t[index] - self.origin) / SECOND for t in (self.earliest, self.latest)]
        return (f"{verb} {call['space']}/{call['block']} = {call['value']:x} "
                f"{STATUSES[call['status']]} on {self.hosts[call['host']].name} "
                f"[{times[0]:.6f}, {times[1]:.6f}]")


def load(folder: Path) -> History:
    found = sorted(folder.rglob("host.json.xz"))
    layout = json.loads(unpacked(found[0]))["layout"]
    return History([load_host(path.parent, i) for i, path in enumerate(found)],
                   2 * SECOND * layout["slowdown"], bool(layout.get("crowd")))
