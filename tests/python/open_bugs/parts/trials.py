"""A trial's cluster, processes and verdict. It makes the checkout's package importable."""

import contextlib
import importlib.util
import json
import os
import re
import resource
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import traceback

ROOT = os.path.normpath(os.path.abspath(__file__) + "/../../../../..")
PREFIX = ROOT + "/build/release"
COMMAND = PREFIX + "/bin/fairfetch"
CONTROL = "--control" in sys.argv
LIMIT_S = 100
KIB, MIB, GIB = 1 << 10, 1 << 20, 1 << 30
BLOCK = 4 * KIB
undo = contextlib.ExitStack()  # Runs when the trial ends, before its cluster is erased.
undo_last = contextlib.ExitStack()  # Runs after that.


def verdict(right, line):
    print("RIGHT:" if right else "WRONG:", line, flush=True)
    sys.exit(0 if right else 1)


def give_up(line):
    print("NOT TRIED:", line, flush=True)
    sys.exit(2)


def need(program, package):
    if not shutil.which(program):
        give_up(f"no {program}: install {package}")


def need_memory(gib):
    with open("/proc/meminfo") as file:
        if int(re.search(r"MemAvailable: *(\d+)", file.read())[1]) * KIB < gib * GIB:
            give_up(f"needs {gib} GiB of free memory")


if not os.path.exists(COMMAND):
    give_up("no build/release: run ./dev build")
need("etcd", "etcd-server")
for variable in list(os.environ):
    if re.fullmatch(r"FAIRFETCH_.*|ETCD_.*|.*_PROXY", variable.upper()):
        del os.environ[variable]
os.environ.update(
    FAIRFETCH_PREFIX=PREFIX,
    PYTHONPATH=ROOT + "/python",
    PYTHONDONTWRITEBYTECODE="1",
    OPENBLAS_NUM_THREADS="1",
)
sys.path.append(ROOT + "/python")
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))

import numpy as np  # noqa: E402, F401

import fairfetch  # noqa: E402, F401


def end(process):
    if process.poll() is None:
        os.killpg(process.pid, signal.SIGKILL)
        process.wait()


def spawn(words, **options):
    """Starts a process, which is ended with the trial."""
    process = subprocess.Popen(words, start_new_session=True, text=True, **options)
    undo.callback(end, process)
    return process


def output_of(words, limit=30, **options):
    """Gives the status (None after the limit) and all that was printed."""
    with tempfile.TemporaryFile("w+", errors="replace") as log:
        process = subprocess.Popen(
            words,
            stdin=subprocess.DEVNULL,
            stdout=log,
            stderr=log,
            start_new_session=True,
            **options,
        )
        try:
            status = process.wait(limit)
        except subprocess.TimeoutExpired:
            status = None
        finally:
            end(process)
        log.seek(0)
        return status, log.read().strip()


def last_line(text):
    return text.rpartition("\n")[2][:200]


def call(words, limit=30, **options):
    """Gives the status (None after the limit) and the last line printed."""
    status, text = output_of(words, limit, **options)
    return status, last_line(text)


def ending(status):
    if status is None:
        return "hangs"
    return f"dies of {signal.Signals(-status).name}" if status < 0 else f"ends with {status}"


def send(pid, number):
    with contextlib.suppress(ProcessLookupError):
        os.kill(pid, number)


@contextlib.contextmanager
def paused(*pids):
    try:
        for pid in pids:
            send(pid, signal.SIGSTOP)
        yield
    finally:
        for pid in pids:
            send(pid, signal.SIGCONT)


def until(condition, limit, step=0.1):
    """Whether the condition came true within the limit."""
    deadline = time.monotonic() + limit
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(step)
    return True


def up_command(servers=2, nodes=1, capacity="1G", **more):
    options = dict(servers=servers, nodes=nodes, capacity=capacity, **more)
    return [
        COMMAND,
        "cluster",
        "up",
        *(f"--{key.replace('_', '-')}={value}" for key, value in options.items()),
    ]


def must(*words):
    """A command that only sets the trial up. Gives its last line."""
    status, line = call([COMMAND, *map(str, words)], 60)
    if status != 0:
        give_up(f"`{' '.join(map(str, words))}` {ending(status)}: {line}")
    return line


def state():
    """`status --json`, or nothing if that fails."""
    try:
        return json.loads(
            subprocess.run([COMMAND, "status", "--json"], capture_output=True, timeout=8).stdout
        )
    except (ValueError, subprocess.TimeoutExpired):
        return {}


def pid_of(role, number):
    return next(
        each["pid"] for each in state()["processes"] if (each["role"], each["id"]) == (role, number)
    )


def erase():
    left = state().get("processes", [])
    if left and call([COMMAND, "cluster", "down", "--erase"], 8)[0] != 0:
        for each in left:
            send(each["pid"], signal.SIGKILL)


@contextlib.contextmanager
def trial(start=True, **options):
    """Works in a temporary folder, whose `c` is the cluster's. Takes `cluster up`'s options."""
    signal.signal(signal.SIGTERM, lambda *_: give_up("interrupted"))
    signal.signal(signal.SIGALRM, lambda *_: give_up(f"no result after {LIMIT_S} s"))
    signal.alarm(LIMIT_S)
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as folder, undo_last:
        os.chdir(folder)
        os.environ["FAIRFETCH_DIR"] = folder + "/c"
        try:
            if start:
                must(*up_command(**options)[1:])
            yield
        except Exception as error:
            traceback.print_exc()
            give_up(f"{type(error).__name__}: {error}")
        finally:
            signal.alarm(0)
            undo.close()
            erase()
            os.chdir(ROOT)


def free_port():
    """It stays bound, so that nothing else is given it. A daemon can still listen there."""
    holder = undo_last.enter_context(socket.socket())
    holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    holder.bind(("127.0.0.1", 0))
    return holder.getsockname()[1]


def batches(region):
    return (
        np.arange(first, min(first + 1024, region.blocks))
        for first in range(0, region.blocks, 1024)
    )


def content(blocks):
    return np.repeat(blocks.astype("u8") + 1, BLOCK // 8).view("u1").reshape(-1, BLOCK)


def fill(region):
    for blocks in batches(region):
        region.write(blocks, content(blocks))


def load(name, size, kind="shared", **options):
    """Makes a region in which each block holds its own number. Takes a job's options."""
    with fairfetch.Job(**options) as job:
        region = job.create(name, size, kind)
        fill(region)
        if kind == "sealed":
            region.seal()


def unreadable(name, **options):
    """What is amiss with a region from `load`, or nothing."""
    try:
        with fairfetch.Job(**options) as job:
            region = job.open(name)
            for blocks in batches(region):
                if not np.array_equal(region.read(blocks), content(blocks)):
                    return f"wrong bytes from block {blocks[0]} on"
    except fairfetch.Error as error:
        return str(error)
    return ""


def build(name, source, *flags):
    need("gcc", "gcc")
    with open(name + ".c", "w") as file:
        file.write(source)
    status, text = output_of(
        ["gcc", "-D_GNU_SOURCE", "-fno-builtin", "-pthread", name + ".c", "-o", name, *flags]
    )
    if status != 0:
        print(text)
        give_up("gcc failed: it needs libc6-dev")


def need_modules(*names):
    """Starts this script again under the frameworks' Python if it must, or gives up."""
    missing = [name for name in names if not importlib.util.find_spec(name)]
    other = os.environ.get("FRAMEWORKS_PYTHON", ROOT + "/build/frameworks/bin/python")
    if missing and os.path.exists(other) and not os.environ.get("HAS_TRIED_FRAMEWORKS"):
        os.execve(other, [other, "-B", *sys.argv], {**os.environ, "HAS_TRIED_FRAMEWORKS": "1"})
    if missing:
        give_up(f"no {', '.join(missing)}: set FRAMEWORKS_PYTHON to a Python that has it")
    os.environ["OMP_NUM_THREADS"] = "1"


def healed(limit):
    return until(lambda: state().get("degraded_shards") == 0, limit)
