"""test_planted.py BIN LIBRARY: client and checker must catch each bug that planted.cpp plants."""
import os
import subprocess
import sys
import tempfile
import time
import unittest
from collections.abc import Callable
from pathlib import Path

import numpy as np

import promises
from record import SECOND, STORED, TICK, WORKER, WRITE, History, Host
from table_promises import TABLE_PROMISES

BIN, LIBRARY = Path(sys.argv[1]), sys.argv[2]
CHECKS = [promises.linearizable, promises.adds, promises.fixed_content, promises.nothing_lost,
          *TABLE_PROMISES]
PATIENCE_S = 60
# Each bug, the steps that meet it, and the check that must fail.
BUGS = [("stale row", "rows", "linearizable"), ("stale row", "counters", "adds"),
        ("stale row", "model", "fixed_content"), ("zeros", "rows", "linearizable"),
        ("last byte wrong", "ranges", "fixed_content"), ("zeros", "keeper", "fixed_content"),
        ("version gone", "keeper", "nothing_lost"), ("neighbour touched", "rows", "linearizable"),
        ("earlier range wins", "model", "fixed_content"),
        ("refused but written", "rows", "linearizable"), ("add lost", "counters", "adds"),
        ("add torn", "counters", "adds"), ("add repeated", "counters", "adds"),
        ("add repeated", "model", "fixed_content"), ("nothing inherited", "forks", "nothing_lost"),
        ("step lost", "train", "steps"), ("step repeated", "train", "steps"),
        ("state left out", "train", "states"), ("row left out of a sum", "train", "pooled_lookups"),
        ("row left out of a sum", "sums", "fixed_content"),
        ("step in two calls", "train snapshots", "snapshots"),
        ("nothing restored", "restores", "restores")]


class PlantedTest(unittest.TestCase):
    def setUp(self) -> None:
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.environment = os.environ | {"FAIRFETCH_DIR": str(self.folder / "cluster"),
                                         "PATH": f"{BIN}:{os.environ['PATH']}"}
        self.addCleanup(self.run_to_end, "fairfetch", "cluster", "down", "--erase")
        self.run_to_end("fairfetch", "cluster", "up", "--servers=2", "--nodes=1", "--slowdown=4")

    def run_to_end(self, program: str, *words: str) -> None:
        subprocess.run([BIN / program, *words], env=self.environment, check=True,
                       stdout=subprocess.DEVNULL)

    def violated(self, bug: str, steps: list[str], check: str = "") -> list[str]:
        """Runs on regions of its own until the check fails, or with no check until workers end."""
        records = Path(tempfile.mkdtemp(dir=self.folder))
        common = [f"--shared={records.name}", "--timeout-ms=30000"]
        self.run_to_end("promise_client", f"{records}/load", *common, "--create-shared=256",
                        "--create-sealed=256")
        client = subprocess.Popen(
            [BIN / "promise_client", records / "0.calls", *common, "--small-job",
             *(f"{step}:500" for step in steps), "--thread=peek:100000"],
            env=self.environment | {"LD_PRELOAD": LIBRARY, "PLANT": bug})
        is_over: Callable[[History], object] = next(
            (each for each in CHECKS if each.__name__ == check),
            lambda run: WORKER in run.calls["kind"])
        try:
            for _ in range(10 * PATIENCE_S):
                time.sleep(0.1)
                run = self.history(records)
                if run and is_over(run):
                    break
        finally:
            client.kill()
            client.wait()
        run = self.history(records)
        assert run and is_over(run), "it never happened"
        return [each.__name__ for each in CHECKS if each(run)]

    @staticmethod
    def history(records: Path) -> History | None:
        """The calls so far. Reads are left out unless every write that they may show is in it."""
        now_ns = time.clock_gettime_ns(time.CLOCK_BOOTTIME)
        processes = []
        for path in records.glob("*.calls"):
            entries = np.fromfile(path, STORED, path.stat().st_size // np.dtype(STORED).itemsize)
            is_late = (entries["kind"] != WRITE) & (entries["end"] > now_ns)
            processes.append(entries[(entries["kind"] != 0) & ~is_late])
        if not any(np.any(entries["kind"] == TICK) for entries in processes):
            return None
        return History([Host("here", None, processes, [])], 30 * SECOND)

    def test_each_bug_is_caught_and_no_other(self) -> None:
        every_step = {step for _, steps, _ in BUGS for step in steps.split()}
        self.assertEqual(self.violated("", list(every_step)), [])
        for bug, steps, check in BUGS:
            with self.subTest(bug, steps=steps):
                self.assertIn(check, self.violated(bug, steps.split(), check))


if __name__ == "__main__":
    unittest.main(argv=sys.argv[:1])
