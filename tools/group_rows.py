#!/usr/bin/python3
"""Times batches of uncached rows on the running cluster, of one table and of 26.

usage: tools/group_rows.py [MIN_SERVERS]
"""

import sys
import time

import numpy as np

import fairfetch

ROWS = 32768
BATCHES = 400


def main() -> None:
    min_servers = int(sys.argv[1]) if sys.argv[1:] else 0
    random = np.random.default_rng(1)
    values = random.random((ROWS, 64), np.float32)
    with fairfetch.Job(local_bytes=1 << 20) as job:
        tables = [job.store(f"rows-{n}", values, min_servers=min_servers) for n in range(26)]
        for count, rows in (1, 256), (26, 64):
            times = []
            for batch in random.integers(ROWS, size=(BATCHES, count, rows)):
                lookups = list(zip(tables, batch))
                start = time.perf_counter()
                found = job.gather(lookups)
                times.append(time.perf_counter() - start)
                if not np.array_equal(found, values[batch]):
                    sys.exit("group_rows: wrong rows")
            print(f"{count} x {rows} rows: median {np.median(times) * 1e6:.0f} us")
        job.delete_many(f"rows-{n}" for n in range(26))


if __name__ == "__main__":
    main()
