"""Handles last for as long as anything can reach them, and closing one loses no signal."""

import copy
import io
import multiprocessing
import os
import pickle
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest
from harness import FAIRFETCH, attempt, first, output, wait_for

import fairfetch

START = """if True:
    import gc, os, signal, fairfetch, numpy as np
    class Holder: pass
"""


def test_a_finalizer_in_a_cycle_writes_to_its_own_region():
    program = START + """
    job = fairfetch.Job()
    for name in "log", "settings":
        job.create(name, 4096, replace=True).publish()
    class Logger:
        def __del__(self):
            other = job.open("settings")
            self.region.scatter([0], b"last")
    region = job.open("log")
    logger = Logger()
    logger.region, logger.cycle = region, logger
    del region, logger
    gc.collect()
    print([job.open(name).gather(0, 4).tobytes() for name in ("log", "settings")])"""
    assert output(sys.executable, "-c", program).strip() == str([b"last", bytes(4)])


def test_a_job_and_its_regions_may_be_collected_together():
    program = START + """
    for _ in range(20):
        holder = Holder()
        holder.job = fairfetch.Job()
        holder.regions = [holder.job.create("", 4096, "private") for _ in range(3)]
        holder.cycle = holder
        del holder
        gc.collect()"""
    result = attempt(sys.executable, "-c", program, env={**os.environ, "MALLOC_PERTURB_": "165"})
    assert (result.returncode, result.stderr) == (0, "")


CLOSES = ["region.close()", "del region", "del region, file", "job.close()"]


@pytest.mark.timed
@pytest.mark.parametrize("close", CLOSES)
def test_ctrl_c_during_a_close_is_raised(close):
    # The close can't end before the signal, since the agent is stopped until then.
    program = START + f"""
    import json, subprocess, threading, time
    AGENT = "agent", 0
    command = fairfetch._core.abi.PREFIX / "bin/fairfetch"
    status = subprocess.check_output([command, "status", "--json"])
    processes = json.loads(status)["processes"]
    agent = next(p["pid"] for p in processes if (p["role"], p["id"]) == AGENT)
    job = fairfetch.Job(timeout_ms=60_000)
    region = job.create("", 4096, "private")
    file = fairfetch.File(job.create("", 4096, "private"))
    def interrupt():
        os.kill(os.getpid(), signal.SIGINT)
        os.kill(agent, signal.SIGCONT)
    timer = threading.Timer(1, interrupt)
    try:
        os.kill(agent, signal.SIGSTOP)
        timer.start()
        {close}
        for _ in range(6000):
            time.sleep(0.01)
    except KeyboardInterrupt:
        print("interrupted")
    timer.join()"""
    result = attempt(sys.executable, "-c", program)
    assert (result.stdout, result.stderr) == ("interrupted\n", "")


def test_closing_a_job_closes_its_unpickled_regions():
    with fairfetch.Job() as job:
        twin = pickle.loads(pickle.dumps(table := job.store("unpickled", np.arange(9))))
        pickle.loads(pickle.dumps(job)).close()
        assert twin[3] == table[3]
    with pytest.raises(ValueError, match="closed"):
        twin[0]


def test_a_deep_copy_of_a_writable_table_has_rows_of_its_own():
    rows = np.arange(30_000.0).reshape(-1, 3)
    with fairfetch.Job() as job:
        table = job.store("copied", rows, replace=True, writable=True)
        twin, same = copy.deepcopy([table, job.table("copied")])
        table[:] = 0
        assert np.array_equal(twin[:], rows)
        twin[5] = 1
        assert same[5].tolist() == [1, 1, 1] and not table[:].any()
    with pytest.raises(ValueError, match="closed"):
        twin[0]


def test_a_copy_of_bare_rows_keeps_their_layout():
    file = io.BytesIO()
    np.save(file, np.ones(64, np.uint8))
    with fairfetch.Job() as job:
        log = fairfetch.Table(job.create("", 4096, "private"), np.uint8)
        log[:file.tell()] = np.frombuffer(file.getvalue(), np.uint8)
        for twin in pickle.loads(pickle.dumps(log)), copy.deepcopy(log):
            assert np.array_equal(twin[:], log[:])


def test_a_deep_copy_lasts_until_its_pickle_is_opened():
    with fairfetch.Job() as job:
        table = job.store("sent", np.arange(9), replace=True, writable=True)
        assert pickle.loads(pickle.dumps(copy.deepcopy(table)))[8] == 8


@pytest.mark.timed
@pytest.mark.parametrize("is_copied_by_worker", [True, False])
def test_a_deep_copy_outlasts_the_worker_that_sends_it(is_copied_by_worker):
    def work(given):
        twin = copy.deepcopy(given) if is_copied_by_worker else given
        twin[8] = 80
        results.put(twin)

    context = multiprocessing.get_context("fork")
    results = context.SimpleQueue()
    with fairfetch.Job() as job:
        table = job.store("returned", np.arange(9), replace=True, writable=True)
        worker = context.Process(target=work, args=(copy.deepcopy(table),))
        worker.start()
        worker.join()
        assert worker.exitcode == 0
        time.sleep(2.5)  # The agent looks each second for what has been left.
        assert results.get()[8] == 80


@pytest.mark.timed
@pytest.mark.parametrize("ending", ["job.close()", "os.kill(os.getpid(), signal.SIGKILL)"])
def test_a_deep_copy_outlasts_the_process_that_attached(ending):
    program = START + f"""
    import copy, pickle, sys
    job = fairfetch.Job()
    table = job.store("left", np.arange(9), replace=True, writable=True)
    for thing in job, copy.deepcopy(table):
        print(pickle.dumps(thing).hex(), flush=True)
    sys.stdin.read()
    {ending}"""
    with subprocess.Popen([sys.executable, "-c", program], stdin=-1, stdout=-1, text=True) as first:
        job, twin = (bytes.fromhex(first.stdout.readline()) for _ in range(2))
        joined = pickle.loads(job)
    with joined:
        time.sleep(2.5)  # The agent looks each second for what has been left.
        assert pickle.loads(twin)[8] == 8


def test_a_deep_copy_lasts_for_a_forked_worker():
    def work(twin):
        dropped.wait(60)
        assert twin[8] == 8

    context = multiprocessing.get_context("fork")
    dropped = context.Event()
    with fairfetch.Job() as job:
        table = job.store("forked", np.arange(9), replace=True, writable=True)
        worker = context.Process(target=work, args=(copy.deepcopy(table),))
        worker.start()
        dropped.set()
        worker.join()
    assert worker.exitcode == 0


def test_a_finalizer_can_write_a_slice_once_nothing_can_be_imported():
    program = """if True:
    import fairfetch, numpy as np
    class Log:
        def __del__(self):
            self.table[:1] = 1
    log = Log()
    log.table = fairfetch.Job().store("last words", np.zeros(1, int), writable=True)"""
    output(sys.executable, "-c", program)
    with fairfetch.Job() as job:
        assert job.table("last words")[0] == 1


@pytest.mark.parametrize("count", [1, 100_000])  # The second makes it grow.
def test_a_finalizer_can_append_to_a_table_once_nothing_can_be_imported(count):
    program = f"""if True:
    import fairfetch, numpy as np
    class Log:
        def __del__(self):
            self.table.append([7] * {count})
    log = Log()
    log.table = fairfetch.Job().empty("last {count}", 0, "i4")"""
    assert attempt(sys.executable, "-c", program).stderr == ""
    with fairfetch.Job() as job:
        assert job.table(f"last {count}")[:].tolist() == [7] * count


def test_a_lookup_works_in_a_finalizer_that_runs_after_modules_are_emptied():
    program = """if True:
    import logging, fairfetch, numpy as np
    class Quiet(logging.Handler):
        def emit(self, record): pass
    logging.getLogger().addHandler(Quiet())  # It keeps this module's globals until late.
    class Counter:
        def __del__(self):
            self.table[self.ids] = self.table[self.ids] + 5
    counter = Counter()
    counter.table = fairfetch.Job().store("total", np.zeros(1, int), writable=True)
    counter.ids = np.zeros(1, int)"""
    output(sys.executable, "-c", program)
    with fairfetch.Job() as job:
        assert job.table("total")[0] == 5


@pytest.mark.timed
def test_an_agent_keeps_nothing_of_removed_tenants():
    folder, descriptors = Path(os.environ["FAIRFETCH_DIR"]), Path(f"/proc/{first('agent')}/fd")

    def kept():
        fairfetch.Job().close()
        held = attempt("ls", "-l", descriptors).stdout.count("/heirs/")
        return held, sorted([*folder.rglob("agent-0.roll-*"), *folder.rglob("heirs/agent-0.*")])

    before = kept()
    assert all(before)
    for name in ("first", "second"):
        fairfetch.Job(credential=output(FAIRFETCH, "tenant", "add", name).split()[-1]).close()
        output(FAIRFETCH, "tenant", "remove", name)
    wait_for(lambda: kept() == before)


@pytest.mark.timed
def test_an_idle_thread_keeps_no_descriptor_of_an_agent_that_has_gone():
    with fairfetch.Job() as job, ThreadPoolExecutor(1) as idle:
        table = job.store("idle", np.ones(9))
        idle.submit(table.__getitem__, 0).result()
        before = len(os.listdir("/proc/self/fd"))
        for verb in "stop", "start":
            subprocess.run([FAIRFETCH, "cluster", verb, "agent", "0"], check=True)
        job.open("idle").read(0)
        table[0]
        assert len(os.listdir("/proc/self/fd")) <= before
