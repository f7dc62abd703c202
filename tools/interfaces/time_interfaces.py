"""Times each interface on small and large inputs, on a cluster that is already up."""

import ctypes
import statistics
import subprocess
import tempfile
import time
from typing import Callable

import numpy as np

import fairfetch
from fairfetch._core.abi import PREFIX, check

FAIRFETCH = str(PREFIX / "bin" / "fairfetch")
ROW_BYTES = 256
LARGE_BYTES = 256 << 20
REPEATS = 5
RANDOM = np.random.default_rng(1)

Batches = list["np.typing.NDArray[np.int64]"]


def seconds(work: Callable[[], object]) -> float:
    start = time.perf_counter()
    work()
    return time.perf_counter() - start


def spread(values: list[float]) -> str:
    digits = 2 if max(values) < 10 else 0
    middle, low, high = statistics.median(values), min(values), max(values)
    return f"{middle:.{digits}f} ({low:.{digits}f}-{high:.{digits}f})"


def compare_lookups(table: fairfetch.Table, rows: int, batch: int, lookups: int) -> None:
    loop = ctypes.CDLL(str(PREFIX / "lib" / "libgather_loop.so")).gather_loop
    loop.argtypes = [ctypes.c_void_p] * 2 + [ctypes.c_size_t] * 3
    batches = max(lookups // (batch + 16), 1)

    def read(ids: Batches) -> None:
        for some in ids:
            table[some]

    def hint(ids: Batches) -> None:
        for some in ids:
            table.hint(some)

    python_us, cpp_us, hint_us = [], [], []
    for _ in range(REPEATS):
        ids = list(RANDOM.integers(0, rows, (batches, batch)))
        python_us.append(seconds(lambda: read(ids)) / batches * 1e6)
        more = RANDOM.integers(0, rows, (batches, batch))
        arguments = (table.region._handle, more.ctypes.data, batches, batch, ROW_BYTES)
        cpp_us.append(seconds(lambda: check(loop(*arguments))) / batches * 1e6)
        ids = list(RANDOM.integers(0, rows, (batches, batch)))
        hint_us.append(seconds(lambda: hint(ids)) / batches * 1e6)
        read(ids)
    ratio = statistics.median(python_us) / statistics.median(cpp_us)
    times = f"Python {spread(python_us)} us, C++ {spread(cpp_us)} us, {ratio:.2f}x"
    print(f"  {batch} ids: {times}, hint {spread(hint_us)} us")


def report(what: str, work: Callable[[], object]) -> None:
    print(f"  {what}: {spread([seconds(work) * 1e3 for _ in range(3)])} ms", flush=True)


def time_whole_arrays(job: fairfetch.Job, size_bytes: int) -> None:
    print(f"An array of {size_bytes >> 10} KiB, a quarter local or 2 MiB")
    array = np.ones(size_bytes // 8, np.int64)
    local = max(size_bytes // 4, 2 << 20)

    def fill_and_sum() -> None:
        private = fairfetch.map_private(array.shape, np.int64, local_bytes=local).array
        private[:] = 1
        assert private.sum() == array.size

    report("store", lambda: job.store("whole", array, replace=True))
    report("table[:]", lambda: job.table("whole")[:])
    report("table[::-1]", lambda: job.table("whole")[::-1])
    report("map_sealed, sum", lambda: fairfetch.map_sealed("whole", local_bytes=local).array.sum())
    report("map_private, fill, sum", fill_and_sum)
    with tempfile.NamedTemporaryFile() as file:
        array.tofile(file.name)
        for words in (["put", "copied", file.name, "--seal"], ["get", "copied", "/dev/null"]):
            report(words[0], lambda: subprocess.run([FAIRFETCH, *words], check=True))
    job.delete("copied")


def main() -> None:
    with fairfetch.Job(local_bytes=LARGE_BYTES // 4) as job:
        for size_bytes in (4096, LARGE_BYTES):
            time_whole_arrays(job, size_bytes)
        table = job.table("whole", np.int64, [ROW_BYTES // 8])
        for name, rows, lookups in ("Cached", 1 << 16, 200_000), ("25% local", len(table), 10_000):
            print(f"{name}, rows of {ROW_BYTES} bytes")
            table[RANDOM.permutation(rows)[:1 << 18]]
            for batch in (1, 16, 256, 4096, 100_000):
                compare_lookups(table, rows, batch, lookups)
        job.delete("whole")
    print("Starting a program")
    run = [FAIRFETCH, "run", "--local", "64M", "--"]
    forks = ["sh", "-c", "for i in $(seq 100); do /bin/true; done"]
    for what, command in (("true", ["true"]), ("100 forks and execs", forks)):
        report(f"{what}, plain", lambda: subprocess.run(command, check=True))
        report(f"{what}, under run", lambda: subprocess.run(run + command, check=True))


if __name__ == "__main__":
    main()
