#!/usr/bin/python3 -B
"""A program keeps two `take_async` of 40,000 rows (20 MB) under way, and takes each result as soon
as `done()` says that it is there. So it is always backlogged, and uses every byte at the first
moment that it can. Beside a tenant of equal weight that always has hints waiting, on a link of 0.5
Gb/s, it gets a tenth of its share, and each read takes 7 s in place of 0.7.

Cause: `StartedReading::settle`, in src/client/started_reading.cpp, counts a reading's bytes as used
only once it has ended, while `PrefetchLedger::settle` calls each answer waste 200 ms after it came.
A reading that takes longer than that lowers its tenant's share, and so takes longer still, down to
the floor of 5%.

Right: it gets at least 80% of its share. In the control each read is of 2,000 rows.
"""

import collections
import time

from parts.links import Program, megabits, scanner, shuffled, stage, table, tenant, watch
from parts.trials import CONTROL, give_up, np, verdict


def load(job, board):
    rows, coming = job.table(name), collections.deque()
    for ids in shuffled(len(rows), 2000 if CONTROL else 40_000):
        coming.append((ids, rows.take_async(ids)))
        if len(coming) == 2:
            ids, future = coming.popleft()
            while not future.done():
                time.sleep(0.001)
            assert (future.result()[:, 0] == ids).all()


with stage(0.5):
    name = table("rows", 256)
    tenant("scanner"), tenant("loader")
    scanner("scanner", 0, name).set(1)
    loader = Program("loader", 1, load)
    time.sleep(2)
    looks = watch(5, 0.25)
    loader.check()
    scanned, guessed, demanded = (
        megabits(looks[0], looks[-1], *each)
        for each in (["scanner"], ["loader"], ["loader", "demand_blocks"])
    )
    loaded = guessed + demanded
    if scanned + loaded < 400:
        give_up("the link was not full")
    verdict(
        loaded >= 0.4 * (scanned + loaded),
        f"the loader gets {loaded:.0f} Mb/s for a share of {(scanned + loaded) / 2:.0f}, "
        f"and its accuracy is {np.median([each['loader', 'accuracy'] for each in looks]):.2f}",
    )
