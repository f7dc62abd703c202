#!/usr/bin/python3 -B
"""A loop with `Lookahead`, at its default depth, reads every row that it hints. Each step computes
for half a second, and the rows need a third of a link of 0.5 Gb/s. A tenant of equal weight always
has hints waiting, so the loop is due half. But its accuracy falls to about 0.1, half of its rows
come as demand, and it waits about 100 ms a step. `--async` uses `take_async`.

Cause: `PrefetchLedger::settle` and `Caches::expire` call a prefetch waste after kUseWindow, and its
later use takes nothing back, while `RowHints::advance` and `RowPrefetcher::work` fetch as early as
they can.

Right: at least four fifths of its rows come as prefetches. In the control both batches and steps
are a tenth as long.
"""

import sys
import time

from parts.links import Program, megabits, scanner, shuffled, stage, table, tenant, watch
from parts.trials import CONTROL, MIB, fairfetch, np, verdict

BATCH, STEP_S = (2000, 0.05) if CONTROL else (20_000, 0.5)


def reads(rows):
    batches = shuffled(len(rows), BATCH)
    if "--async" not in sys.argv:
        yield from (
            lambda: rows[ids] for ids in fairfetch.Lookahead(batches, rows, reuses_memory=False)
        )
    coming = rows.take_async(next(batches))
    for ids in batches:
        present, coming = coming, rows.take_async(ids)
        yield present.result


def train(job, board):
    for read in reads(job.table(name)):
        start = time.monotonic_ns()
        read()
        board[0] += time.monotonic_ns() - start
        board[1] += 1
        time.sleep(STEP_S)


with stage(0.5):
    name = table("rows", 384)
    tenant("scanner"), tenant("trainer")
    scanner("scanner", 0, name).set(1)
    trainer = Program("trainer", 1, train, local_bytes=256 * MIB)
    time.sleep(3)
    counts = -trainer.board
    looks = watch(8, 0.1)
    waited, steps = (counts + trainer.board)[:2]
    trainer.check()
    guessed, demanded = (
        megabits(looks[0], looks[-1], "trainer", each)
        for each in ("prefetch_blocks", "demand_blocks")
    )
    accuracy = np.median([each["trainer", "accuracy"] for each in looks])
    verdict(
        guessed >= 4 * demanded,
        f"it read all that it fetched, and its accuracy was {accuracy:.2f}. It got "
        f"{guessed:.0f} Mb/s as prefetches "
        f"and {demanded:.0f} as demand, and waited {waited / steps / 1e6:.0f} ms for each "
        f"{STEP_S * 1000:.0f} of work",
    )
