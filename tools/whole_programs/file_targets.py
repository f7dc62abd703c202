"""Measures the mount, fsspec and `put` against their targets."""

import contextlib
import copy
import statistics
import tempfile
import time
from pathlib import Path
from typing import Callable, NamedTuple

import numpy as np
import summary
from columnar import AsToday, Columnar, Local, Mounted, OnNginx, ThroughFsspec
from program import Settings, require
from testbed import Testbed
from timing import Run, time_run

DELAY_US = 50
LINK_GBPS = 25
LARGE_FILE_PARTS = 512
PART_BYTES = 4 << 20
SMALL_FILES = 10_000
SMALL_FILE_BYTES = 64 << 10

NewTestbed = Callable[..., Testbed]  # Takes options of `fairfetch cluster up`.


class Figure(NamedTuple):
    measure: str
    runs: list[float]
    target: float
    is_least: bool = False

    def __str__(self) -> str:
        median = statistics.median(self.runs)
        is_met = median >= self.target if self.is_least else median <= self.target
        runs = " ".join(f"{run:.2f}" for run in sorted(self.runs))
        return f"{self.measure:56}{runs}  target {self.target}: {'met' if is_met else 'missed'}"


def _queries(settings: Settings, new_testbed: NewTestbed, runs: int) -> list[Figure]:
    program = Columnar(settings, new_testbed())
    far = copy.copy(program)
    far.testbed = new_testbed("--delay-us", str(DELAY_US))
    variants = {kind.name: kind(program) for kind in program.variants()} | {"delayed": Mounted(far)}
    found: summary.Runs = {name: [] for name in variants}
    for name, variant in [*variants.items()] * runs:
        found[name].append(time_run(program, variant))
        print(f"  {name}: {summary.describe(found[name][-1])}", flush=True)

    def ratios(above: str, below: str, phase: str = "") -> list[float]:
        def seconds(run: Run) -> float:
            return run.phase_seconds[phase] if phase else run.seconds

        return [seconds(a) / seconds(b) for a, b in zip(found[above], found[below])]

    mount = Mounted.name
    return [
        Figure("columnar through the mount, over local files", ratios(mount, Local.name), 1.5),
        Figure(f"the same with {DELAY_US} µs each way, over none", ratios("delayed", mount), 1.15),
        Figure("columnar through fsspec, over local files that way",
               ratios(AsToday.name, ThroughFsspec.name), 1.25),
        Figure("Polars through the mount, over nginx", ratios(mount, OnNginx.name, "polars"), 0.9),
    ]


def _large_file(settings: Settings, new_testbed: NewTestbed, runs: int) -> list[Figure]:
    """One thread reads it in order. Each word holds its own number, and one a block is checked."""
    testbed = new_testbed("--link-gbps", str(LINK_GBPS))
    testbed.start_fairfetch()
    words = np.arange(PART_BYTES // 8)
    firsts = range(0, settings.scaled(LARGE_FILE_PARTS) * len(words), len(words))
    size = len(firsts) * PART_BYTES
    with open(testbed.folder / "large", "wb") as source:
        source.writelines((first + words).tobytes() for first in firsts)
    testbed.put("large", testbed.folder / "large")
    (folder := testbed.folder / "mount").mkdir()

    def percent_of_link() -> float:
        with contextlib.ExitStack() as run:
            testbed.mount(folder, size // 4, run)
            part = np.frombuffer(buffer := bytearray(PART_BYTES), words.dtype)
            began = time.perf_counter()
            with open(folder / "large", "rb", buffering=0) as file:
                for first in firsts:
                    require(file.readinto(buffer) == PART_BYTES, "the large file is short")
                    require(np.all(part[::512] == first + words[::512]), "the large file differs")
            seconds = time.perf_counter() - began
        return 100 * 8 * size / seconds / (LINK_GBPS * 1e9)

    measure = f"one large file through the mount, in % of {LINK_GBPS} Gb/s"
    return [Figure(measure, [percent_of_link() for _ in range(runs)], 90, is_least=True)]


def _small_files(settings: Settings, new_testbed: NewTestbed, runs: int) -> list[Figure]:
    testbed, count, rng = new_testbed(), settings.scaled(SMALL_FILES), settings.rng(2)
    testbed.start_fairfetch()
    (folder := testbed.folder / "small").mkdir()
    for number in range(count):
        (folder / str(number)).write_bytes(rng.bytes(SMALL_FILE_BYTES))

    def seconds_to_put(name: str) -> float:
        began = time.perf_counter()
        testbed.put(name, folder)
        seconds = time.perf_counter() - began
        with testbed.job() as job:
            require(len(list(job.entries(f"{name}/"))) == count, "a small file is missing")
            for number in rng.integers(count, size=20):
                stored = job.open(f"{name}/{number}").gather(0, SMALL_FILE_BYTES).tobytes()
                require(stored == (folder / str(number)).read_bytes(), "a small file differs")
        return seconds

    measure = f"put of {count:,} files of {SMALL_FILE_BYTES >> 10} KB, in seconds"
    return [Figure(measure, [seconds_to_put(f"small{run}") for run in range(runs)], 5)]


def report(settings: Settings, servers: int, runs: int) -> str:
    def new_testbed(*options: str) -> Testbed:
        folder = Path(lifetime.enter_context(tempfile.TemporaryDirectory(prefix="ff-bench-")))
        return Testbed(servers, folder, lifetime, options)

    figures = []
    for measure in _queries, _large_file, _small_files:
        with contextlib.ExitStack() as lifetime:
            figures += measure(settings, new_testbed, runs)
    return "\n".join(map(str, figures))
