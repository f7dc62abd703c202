"""Records what hosts do during a run: their cores, links, disks and threads.

One process reads the kernel's own counters five times a second, so nothing that is measured stops.
"""

import collections
import contextlib
import functools
import hashlib
import os
import re
import subprocess
import time
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Callable, NamedTuple, Optional, Sequence

import psutil
from isolation import enter_network
from timing import FORK, hear_from_all, resume

PERIOD_SECONDS = 0.2
_GONE = FileNotFoundError, ProcessLookupError, psutil.NoSuchProcess, IndexError


class Watched(NamedTuple):
    role: str  # "servers", a program's name, and so on.
    address: str
    cores: Sequence[int]
    namespace: Path = Path("/proc/self/ns/net")  # Its processes are those on this network.


class Sample(NamedTuple):
    """What a host did from `began` to `ended`. Times are seconds since the programs' start."""

    began: float
    ended: float
    busy_seconds: float  # Of its cores together, with spinning and interrupts.
    disk_seconds: float  # For which they were idle while a thread waited for the disk.
    sent_bytes: int
    received_bytes: int
    disk_bytes: int
    busiest_thread_seconds: float  # Not of fairfetch's own, which may only be polling.
    running_seconds: dict[str, float]  # By the name of the process and the thread.
    queued_seconds: dict[str, float]  # For which they were ready, and had no core.


class Record(NamedTuple):
    role: str
    address: str
    cores: int
    samples: list[Sample]
    bytes_by_peer: dict[str, int]  # Both ways, on the connections that outlasted the run.
    test_seconds: float  # That a core took for a fixed task, to tell slow machines from fast ones.


def _test_seconds() -> float:
    began = time.thread_time()
    hashlib.blake2b(bytes(8 << 20))
    return time.thread_time() - began


def _process_name(pid: int) -> str:
    process = psutil.Process(pid)
    return str(process.cmdline()[1] if process.name() == "fairfetch" else process.name())


class _Meter:
    def __init__(self, host: Watched) -> None:
        self._host, self._samples = host, list[Sample]()
        self._names: dict[str, str] = {}
        self._counts: dict[str, list[float]] = {}
        enter_network(host.namespace)
        self._devices = os.open("/proc/thread-self/net/dev", os.O_RDONLY)
        self._device = next(
            name for name, own in psutil.net_if_addrs().items()
            if host.address in (each.address for each in own)
        )
        self._old_bytes = self._bytes_by_connection()

    def has(self, pid: int) -> bool:
        return self._host.namespace.samefile(f"/proc/{pid}/ns/net")

    def _bytes_by_connection(self) -> dict[tuple[str, str], int]:
        enter_network(self._host.namespace)
        found = {}
        for line in subprocess.check_output(["ss", "-tinHO"], text=True).splitlines():
            counts = re.findall(r"bytes_(?:acked|received):(\d+)", line)
            found[line.split()[3], line.split()[4]] = sum(map(int, counts))
        return found

    def _growth(self, key: str, *counts: float) -> list[float]:
        old, self._counts[key] = self._counts.get(key, [0] * len(counts)), list(counts)
        return [new - each for new, each in zip(counts, old)]

    def _threads(self, pid: int) -> list[tuple[str, float, float]]:
        found = []
        for thread in os.listdir(f"/proc/{pid}/task"):
            folder = f"/proc/{pid}/task/{thread}"
            with contextlib.suppress(*_GONE), open(f"{folder}/schedstat", "rb", 0) as file:
                running, queued = self._growth(thread, *map(int, file.read(99).split()[:2]))
                if running and thread not in self._names:
                    name = Path(folder, "comm").read_text().strip().rstrip("-0123456789")
                    own = f" {name}" if name.startswith("ff-") else ""
                    self._names[thread] = _process_name(pid) + own
                if running:
                    found.append((self._names[thread], running / 1e9, queued / 1e9))
        return found

    def sample(self, now: float, cores: dict[int, list[float]], pids: list[int]) -> None:
        """Takes each core's seconds so far: idle, waiting for the disk, and stolen."""
        unused = map(sum, zip(*(cores[core] for core in self._host.cores)))
        seconds, idle, disk, stolen = self._growth("cores", now, *unused)
        devices = os.pread(self._devices, 1 << 16, 0).decode()
        link = re.split(rf"\b{self._device}:", devices)[1].split()
        sent, received = map(int, self._growth("link", int(link[8]), int(link[0])))
        threads, disk_bytes = [], 0
        for pid in pids:
            with contextlib.suppress(*_GONE):
                threads += self._threads(pid)
                counts = Path(f"/proc/{pid}/io").read_text().split()
                disk_bytes += int(self._growth(f"disk {pid}", int(counts[9]) + int(counts[11]))[0])
        running, queued = (collections.defaultdict[str, float](float) for _ in range(2))
        for name, ran, waited in threads:
            running[name] += ran
            queued[name] += waited
        busy = max(seconds * len(self._host.cores) - idle - disk - stolen, 0)
        busiest = max((ran for name, ran, _ in threads if " ff-" not in name), default=0)
        counted = busy, disk, sent, received, disk_bytes, busiest
        self._samples.append(Sample(now - seconds, now, *counted, dict(running), dict(queued)))

    def record(self, start: float) -> Record:
        peers = collections.Counter[str]()
        for ends, count in self._bytes_by_connection().items():
            peers[ends[1].rpartition(":")[0]] += count - self._old_bytes.get(ends, 0)
        samples = [
            each._replace(began=each.began - start, ended=each.ended - start)
            for each in self._samples if each.began >= start
        ]
        host = self._host
        os.sched_setaffinity(0, host.cores)
        return Record(host.role, host.address, len(host.cores), samples, peers, _test_seconds())


@functools.cache
def _meter_of(pid: int, meters: tuple[_Meter, ...]) -> Optional[_Meter]:
    """The kernel's many threads have none. They count among the cores' busy seconds."""
    with contextlib.suppress(*_GONE, PermissionError):
        if Path(f"/proc/{pid}/cmdline").read_bytes():
            return next((meter for meter in meters if meter.has(pid)), None)
    return None


def _sample_all(meters: tuple[_Meter, ...]) -> None:
    lines = re.findall(r"^cpu(\d+) (.*)", Path("/proc/stat").read_text(), re.MULTILINE)
    now, tick = time.monotonic(), 1 / os.sysconf("SC_CLK_TCK")
    cores = {int(core): [tick * int(line.split()[at]) for at in (3, 4, 7)] for core, line in lines}
    pids = psutil.pids()
    for meter in meters:
        meter.sample(now, cores, [pid for pid in pids if _meter_of(pid, meters) is meter])


def _watch(hosts: list[Watched], caller: Connection) -> None:
    Path("/proc/self/comm").write_text("meters")
    with open("/proc/self/ns/net") as home:
        meters = tuple(map(_Meter, hosts))
        enter_network(Path(f"/proc/self/fd/{home.fileno()}"))
    _sample_all(meters)  # Learns the threads' names, which takes longest.
    caller.send(None)
    caller.recv()
    start, is_last = time.monotonic(), False
    _sample_all(meters)
    caller.send(None)
    while not is_last:
        is_last = caller.poll(PERIOD_SECONDS)
        _sample_all(meters)
    caller.send([meter.record(start) for meter in meters])


def prepare(hosts: list[Watched]) -> tuple[Callable[[], object], Callable[[], list[Record]]]:
    """Gives one call for the programs' start, and one for their end. Needs root."""
    if not hosts:
        return list, list
    ours, theirs = FORK.Pipe()
    FORK.Process(target=_watch, args=(hosts, theirs), daemon=True).start()
    theirs.close()
    hear_from_all([ours])
    return lambda: resume([ours]), lambda: list(resume([ours])[0])
