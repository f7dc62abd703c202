"""Tenants that contend for a link, and what measures them."""

import collections
import contextlib
import itertools
import json
import mmap
import os
import pathlib
import re
import signal
import sys
import time
import traceback
import urllib.request

import tomllib

from parts.trials import (
    COMMAND,
    MIB,
    PREFIX,
    ROOT,
    build,
    fairfetch,
    give_up,
    must,
    np,
    output_of,
    send,
    spawn,
    trial,
    undo,
    until,
)

ACTOR = (pathlib.Path(__file__).resolve().parent / "actor.c").read_text()
ON, READY, END, COUNTS = range(4)
WIRE_BLOCK = 4137  # What the metrics count in.
numbers = itertools.count()
credentials = {}


def option(name, default):
    return type(default)(sys.argv[sys.argv.index(name) + 1]) if name in sys.argv else default


@contextlib.contextmanager
def stage(gbps, servers=1, nodes=2, delay_us=25, agent_cpu=None, server_cpu=None, **options):
    """A cluster with emulated links, and these keys in the cluster file's tables of threads."""
    global token, admins
    with trial(servers=servers, nodes=nodes, link_gbps=gbps, delay_us=delay_us, **options):
        build(
            "actor",
            ACTOR,
            "-O2",
            f"-I{ROOT}/include",
            f"-L{PREFIX}/lib",
            "-lfairfetch",
            "-lm",
            f"-Wl,-rpath,{PREFIX}/lib",
        )
        file = pathlib.Path("c/cluster.toml")
        text = file.read_text()
        for name, table in (("server_cpu", server_cpu), ("agent_cpu", agent_cpu)):
            for key, value in (table or {}).items():
                text, count = re.subn(
                    rf"(?ms)(^\[{name}\].*?^{key} = ).*?$", rf"\g<1>{str(value).lower()}", text, 1
                )
                if not count:
                    give_up(f"the cluster file has no {name}.{key}")
        if server_cpu or agent_cpu:  # With no controller to see it, no shard moves.
            for daemon in [
                ("controller", 0),
                *(("server", n) for n in range(servers)),
                *(("agent", n) for n in range(nodes)),
            ]:
                must("cluster", "stop", *daemon)
            file.write_text(text)
            must("cluster", "up")
            if file.read_text() != text:
                give_up("`cluster up` changed the cluster file")
        token = must("metrics-token")
        admins = [server["admin"] for server in tomllib.loads(text)["server"]]
        credentials["owner"] = must("tenant", "add", "owner")
        yield


def tenant(name, weight=1):
    """Adds one that may read all of the owner's regions. Gives its credential."""
    credentials[name] = must("tenant", "add", name, "--weight", weight)
    must("region", "grant", "owner/*", name)
    return credentials[name]


def table(name, mib, row_bytes=512, **options):
    """Stores a table of the owner's, whose rows hold their own numbers. Gives its name."""
    rows = np.repeat(np.arange(mib * MIB // row_bytes, dtype="f4"), row_bytes // 4).reshape(
        -1, row_bytes // 4
    )
    with fairfetch.Job(credential=credentials["owner"], timeout_ms=60_000) as job:
        job.store(name, rows, **options)
    return "owner/" + name


def shuffled(count, size):
    """Endless batches of ids below the count, in passes that each have an order of their own."""
    while True:
        order = np.random.default_rng().permutation(count)
        for first in range(0, count - size + 1, size):
            yield order[first:first + size]


class Actor:
    """One of actor.c."""

    def __init__(self, *words):
        self.name = f"actor-{next(numbers)}"
        self.board = np.memmap(self.name, "i8", "w+", shape=8192)
        self.process = spawn(
            [
                "./actor",
                self.name,
                *(self.name + ".log" if word == "LOG" else str(word) for word in words),
            ]
        )
        if (
            not until(lambda: self.board[READY] or self.process.poll() is not None, 40, 0.002)
            or not self.board[READY]
        ):
            give_up("an actor did not start")

    def set(self, on):
        self.board[ON] = on
        return self

    def stop(self):
        self.board[END] = 1
        if self.process.wait(15) != 0:
            give_up("a read or a hint failed")


def scanner(name, node, region, accuracy=1, cache_blocks=4096, lag_ms=0, jobs=1):
    """Once it is set, it always has hints of blocks waiting. It reads that part of those that
    arrive, and never misses.
    """
    return Actor(
        "flood",
        *[",".join(map(str, (credentials[name], node, region, accuracy, cache_blocks, lag_ms)))]
        * jobs,
    )


class Probe(Actor):
    """Reads random blocks with no prefetching, so many times a second, in one call of so many
    blocks.
    """

    def __init__(self, name, node, region, rate, blocks=1):
        super().__init__(
            "probe", credentials[name], node, region, rate, 1 if blocks == 1 else -blocks, "LOG"
        )

    def log(self):
        """Stops it. Gives each read's start and length, in nanoseconds."""
        self.stop()
        return np.fromfile(self.name + ".log", "i8").reshape(-1, 2)


class Program:
    """Runs `work(job, board)` in a child until the trial ends. The board is 64 shared numbers."""

    def __init__(self, name, node, work, **options):
        self.board = np.frombuffer(mmap.mmap(-1, 512), "i8")
        self.pid = os.fork()
        if self.pid == 0:
            try:
                signal.signal(signal.SIGTERM, signal.SIG_DFL)
                work(fairfetch.Job(credential=credentials[name], node=node, **options), self.board)
                os._exit(0)
            except BaseException:
                traceback.print_exc()
                os._exit(1)
        undo.callback(self.stop)

    def check(self):
        if os.waitpid(self.pid, os.WNOHANG)[0]:
            self.pid = None
            give_up("a program has ended")

    def stop(self):
        if self.pid:
            send(self.pid, signal.SIGKILL)
            os.waitpid(self.pid, 0)
        self.pid = None


def look(servers=None):
    """The servers' metrics, summed, as {(tenant, series): value}. The tenant is "" for a server's
    own.
    """
    found = collections.Counter({("", "time"): time.monotonic()})
    for number, admin in enumerate(admins):
        if servers is None or number in servers:
            request = urllib.request.Request(
                f"http://{admin}/metrics", headers={"Authorization": "Bearer " + token}
            )
            text = urllib.request.urlopen(request, timeout=5).read().decode()
            for series, labels, value in re.findall(
                r"(?m)^fairfetch_server_(?:tenants_)?(\w+?)(?:_total)?(\{.*\})? (\S+)$", text
            ):
                owner = re.search(r'\btenant="([^"]*)"', labels)
                found[name_of(owner[1]) if owner else "", series] += float(value)
    return found


def name_of(number, names={}):
    if number not in names:
        names.update(
            {
                str(each["id"]): each["name"]
                for each in json.loads(output_of([COMMAND, "tenant", "list", "--json"])[1])
            }
        )
    return names.get(number, number)


def megabits(before, after, name, series="prefetch_blocks"):
    """A second, between two looks."""
    unit = 1 if series.endswith("bytes") else WIRE_BLOCK
    return (
        (after[name, series] - before[name, series])
        * unit
        * 8e-6
        / (after["", "time"] - before["", "time"])
    )


def watch(seconds, step=1, servers=None):
    """So many seconds' worth of looks."""
    start = time.monotonic()
    looks = [look(servers)]
    while len(looks) <= round(seconds / step):
        time.sleep(max(start + len(looks) * step - time.monotonic(), 0))
        looks.append(look(servers))
    return looks


def row_scanner(name, node, region, accuracy, **options):
    """As `scanner`, for scattered rows of 512 bytes. It starts once its board[0] is set."""

    def work(job, board):
        rows, random = job.table(region), np.random.default_rng()
        batches, waiting, passed = shuffled(len(rows), 256), collections.deque(), 0
        board[1] = 1
        while True:
            stats = job.stats()
            # It keeps behind what has come, so that no read waits for a prefetch.
            while (
                waiting
                and passed + 256
                <= (stats.prefetched_blocks + stats.dropped_prefetches) * 8 - board[2]
            ):
                ids, passed = waiting.popleft(), passed + 256
                rows[ids[random.random(256) < accuracy]]
            while board[0] and len(waiting) < 32:
                waiting.append(next(batches))
                rows.hint(waiting[-1])
            time.sleep(0.0005)

    program = Program(name, node, work, **options)
    program.board[2] = 256  # Rows by which it keeps behind.
    if not until(lambda: program.board[1], 20):
        give_up("a program did not start")
    return program


def alternate(switch, rounds=8, seconds=0.5, rest=0.25):
    """Calls switch(1) and switch(0) in turn. Gives the periods, in nanoseconds, of each: those with
    0 first.
    """
    periods = [], []
    for number in range(rounds + 1):
        for on in (1, 0):
            switch(on)
            time.sleep(rest if number else 1)
            start = time.monotonic_ns()
            time.sleep(seconds)
            periods[on].append((start, time.monotonic_ns()))
    return periods[0][1:], periods[1][1:]


def compare(log, quiet, loaded):
    """The ratio of p99s, and a line. Each is the median of the slices', which a host's odd stall
    doesn't move.
    """
    (p50_off, off), (p50_on, on) = (
        np.median(
            [
                np.percentile(log[(log[:, 0] >= start) & (log[:, 0] < end), 1] / 1e3, [50, 99])
                for start, end in periods
            ],
            axis=0,
        )
        for periods in (quiet, loaded)
    )
    return (
        on / off,
        f"p99 goes from {off:.0f} to {on:.0f} us, {on / off:.2f} times (median {p50_off:.0f} "
        f"to {p50_on:.0f})",
    )
