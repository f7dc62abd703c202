"""Runs the main job at a scale that says nothing about speed."""

import contextlib
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
import uuid
from pathlib import Path

import graph
import graph_loader
import main
import main_job
import network
import program
import psutil
import pytest

from fairfetch._lookahead import row_plans

TINY = "--main-job --scale 0.002 --servers 2 --flooding-nodes 1 --gbps 1"

pytestmark = pytest.mark.skipif(
    subprocess.run(["unshare", "--net", "--mount", "--pid", "--fork", "true"]).returncode != 0,
    reason="it takes root to make namespaces",
)


class Benchmark:
    """One run of the command. A mark in their environment tells its processes from all others."""

    def __init__(self, folder, options, launcher):
        self.folder, self._figures, self._mark = folder / "tmp", folder / "json", str(uuid.uuid4())
        self.folder.mkdir()
        words = [sys.executable, main.__file__, *f"{TINY} {options} --json {self._figures}".split()]
        self.process = subprocess.Popen(
            [*launcher, *words],
            env=os.environ | {
                "TMPDIR": str(self.folder),
                "BENCHMARK_MARK": self._mark,
                "TORCHINDUCTOR_CACHE_DIR": str(folder / "torch"),  # PyTorch leaves it in TMPDIR.
            },
            stdout=subprocess.PIPE,
            text=True,
            start_new_session=True,
        )

    def finish(self):
        """Gives what it printed, and its figures."""
        printed = self.process.communicate()[0]
        assert self.process.returncode == 0
        assert not self.processes() and not any(self.folder.iterdir())
        return printed, json.loads(self._figures.read_text())

    def processes(self):
        everyone = psutil.process_iter(["environ"])
        return [each for each in everyone if self._mark in (each.info["environ"] or {}).values()]

    def wait_for_process(self, *words):
        while True:
            assert self.process.poll() is None
            for each in self.processes():
                with contextlib.suppress(psutil.NoSuchProcess):
                    if set(words) <= set(each.cmdline()):
                        return
            time.sleep(0.1)


@pytest.fixture
def start():
    with contextlib.ExitStack() as lifetime:

        def start_one(options, launcher=()):
            # Not pytest's, whose path is too long for the daemons' sockets.
            folder = Path(lifetime.enter_context(tempfile.TemporaryDirectory(prefix="ff")))
            benchmark = Benchmark(folder, options, launcher)
            lifetime.enter_context(benchmark.process)
            lifetime.callback(benchmark.process.kill)
            return benchmark

        yield start_one


def test_two_runs_at_once_reach_every_store_through_their_own_links(start):
    cores = ",".join(map(str, sorted(os.sched_getaffinity(0))[:8]))
    whole = start("--runs 1")
    one_side = "--runs 1 --programs graph --flooding-nodes 0 --stores alternatives"
    small = start(one_side, ["taskset", "-c", cores])

    cases = whole.finish()[1]["gbps"]["1.0"]
    assert list(cases) == [case.name for case in main_job.CASES]
    for case in main_job.CASES:
        [outcome] = cases[case.name]
        assert outcome["runs"].keys() == case.stores.keys()
        for name, least in outcome["least_bytes"].items():
            # That counts rows, and our trainers may get one sum for a bag of about eight.
            is_pooled = name == "training" and case.stores[name] == main_job.OURS
            received = outcome["traffic"][name]["received_bytes"]
            assert received > least / (8 if is_pooled else 2) > 0, (case.name, name)
    assert cases["alternatives"][0]["flood_gbps"] > 0 == cases["prefetching off"][0]["flood_gbps"]

    printed, figures = small.finish()
    assert "only bytes and answers are judged" in printed and "times over" not in printed
    assert list(figures["gbps"]["1.0"]) == ["alternatives"]
    assert not figures["own_cores"] and figures["gbps"]["1.0"]["alternatives"][0]["flood_gbps"] == 0


@pytest.mark.parametrize("ending", [signal.SIGINT, signal.SIGKILL], ids=lambda each: each.name)
def test_a_run_that_is_ended_leaves_no_process_or_mount(start, ending):
    benchmark = start("--runs 1000 --together --programs columnar")
    benchmark.wait_for_process("flood", "fairfetch")
    os.killpg(benchmark.process.pid, ending)
    assert benchmark.process.wait() != 0
    if ending == signal.SIGKILL:
        psutil.wait_procs(benchmark.processes(), timeout=120)
    else:
        assert not any(benchmark.folder.iterdir())
    assert not benchmark.processes()
    assert str(benchmark.folder) not in Path("/proc/mounts").read_text()


@pytest.mark.parametrize("case", [main_job.ON, main_job.OTHERS], ids=lambda case: case.name)
def test_one_wrong_value_from_a_store_ends_the_job(case, monkeypatch):
    loaders = {main_job.ON.name: (row_plans.Lookup, "give_rows")}
    owner, name = loaders.get(case.name, (graph_loader.Loader, "_read"))
    right = getattr(owner, name)

    def read(*arguments):
        rows = right(*arguments)
        rows[-1:, -1] += 1
        return rows

    monkeypatch.setattr(owner, name, read)
    job = main_job.MainJob(["graph"], program.Settings(0.002, 1), network.Layout(2, 1, 0), 1)
    with pytest.raises(program.WrongResult, match=f"{case.stores['graph']} .* features differ"):
        job.run([case], str)


def test_a_program_that_fails_ends_the_job_while_another_waits_for_it(monkeypatch):
    monkeypatch.setattr(graph.OnParameterServer, "connect", lambda variant: os._exit(1))
    names = ["graph", "columnar"]
    job = main_job.MainJob(names, program.Settings(0.002, 1), network.Layout(2, 2, 0), 1)
    with pytest.raises(RuntimeError, match="has failed"):
        job.run([main_job.OTHERS], str)
