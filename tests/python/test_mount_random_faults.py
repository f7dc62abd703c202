"""Programs on two mounts change and read shared files while processes are killed and paused.

Whatever a close or an fsync has confirmed must be in every read that begins later. A call may fail,
and its change may then take effect or not, but never twice.
"""

import collections
import concurrent.futures
import contextlib
import itertools
import json
import os
import random
import signal
import subprocess
import threading
import time

import fairfetch
import pytest
from harness import FAIRFETCH, attempt, local_cluster, output, pause, wait_for
from mounts import mounted

pytestmark = pytest.mark.timed
SEEDS = range(int(os.environ.get("FAIRFETCH_MOUNT_SEEDS", 1)))
SLOTS = 1 << 16
NAMES = 4200  # More than one commit can rename one by one.


class Trial:
    def __init__(self, stack):
        self.stack, self.mounts = stack, [None, None]
        for node in range(2):
            self.mount(node)
        self.is_over = threading.Event()
        self.numbers = itertools.count()
        self.slots, self.lines, self.successes = [], [], collections.Counter()
        for name, content in ("slots", bytes(SLOTS)), ("log", b""):
            (self.mounts[0][0] / name).write_bytes(content)
        for part in range(0, NAMES, 2100):
            with fairfetch.Job() as job:
                names = [f"tree/0/{part + number}" for number in range(2100)]
                job.publish_many(job.create_many(dict.fromkeys(names, 0)))

    def mount(self, node):
        self.mounts[node] = self.stack.enter_context(mounted(node, stderr=subprocess.DEVNULL))

    def set_slot(self, root, rng):
        slot = next(self.numbers)
        flags = rng.choice([os.O_WRONLY, os.O_RDWR, os.O_RDWR | os.O_SYNC])
        with open(os.open(root / "slots", flags), "wb", 0) as file:
            os.pwrite(file.fileno(), b"x", slot)
            if flags & os.O_SYNC:
                self.slots.append(slot)
        self.slots.append(slot)

    def append(self, root, rng):
        line = b"%d" % next(self.numbers)
        with open(os.open(root / "log", os.O_WRONLY | os.O_APPEND), "wb", 0) as file:
            file.write(line + b"\n")
        self.lines.append(line)

    def read(self, root, rng):
        slots, lines = list(self.slots), set(self.lines)
        content, log = (root / "slots").read_bytes(), (root / "log").read_bytes().split()
        assert [slot for slot in slots if content[slot] == 0] == []
        assert lines <= set(log) and len(log) == len(set(log))

    def move_folder(self, root, rng):
        [name] = os.listdir(root / "tree")
        os.rename(root / "tree" / name, root / "tree" / f"moved {next(self.numbers)}")

    def work(self, node, step, seed):
        rng = random.Random(seed)
        while not self.is_over.wait(rng.random() / 20):
            with contextlib.suppress(OSError):
                step(self, self.mounts[node][0], rng)
                self.successes[step] += 1

    def disturb(self, rng):
        role, seconds = rng.choice(["agent", "controller", "server", "mount"]), 3 * rng.random()
        processes = json.loads(output(FAIRFETCH, "status", "--json"))["processes"]
        if role == "mount":
            number = rng.randrange(2)
            pid = self.mounts[number][1].pid
        else:
            number, pid = rng.choice([(each["id"], each["pid"]) for each in processes
                                      if each["role"] == role])
        if rng.random() < 0.5:
            pause(pid)
            time.sleep(seconds)
            os.kill(pid, signal.SIGCONT)
        else:
            os.kill(pid, signal.SIGKILL)
            time.sleep(seconds)
            if role == "mount":
                self.mount(number)
            else:
                start = FAIRFETCH, "cluster", "start", role, number
                wait_for(lambda: attempt(*start).returncode == 0)
        wait_for(lambda: attempt(FAIRFETCH, "status").returncode == 0)


STEPS = Trial.set_slot, Trial.append, Trial.read, Trial.move_folder


@pytest.mark.parametrize("seed", SEEDS)
def test_no_confirmed_change_is_erased_or_missed(seed):
    rng = random.Random(seed)
    with local_cluster(servers=3), contextlib.ExitStack() as stack:
        trial = Trial(stack)
        roles = list(itertools.product(range(2), [*STEPS, Trial.set_slot, Trial.append]))
        with concurrent.futures.ThreadPoolExecutor(len(roles)) as threads:
            workers = [threads.submit(trial.work, *role, rng.random()) for role in roles]
            try:
                for _ in range(8):
                    trial.disturb(rng)
                    before = trial.successes.copy()
                    wait_for(lambda: all(trial.successes[step] > before[step] for step in STEPS))
            finally:
                trial.is_over.set()
                for worker in workers:
                    worker.result()
        for root, _ in trial.mounts:
            trial.read(root, rng)
            assert [len(os.listdir(each)) for each in (root / "tree").iterdir()] == [NAMES]
