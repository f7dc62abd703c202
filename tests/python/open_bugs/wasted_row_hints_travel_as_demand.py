#!/usr/bin/python3 -B
"""Two tenants of equal weight share a link of 0.5 Gb/s. One always has hints waiting, and reads all
that comes. The other loops with `Lookahead` over batches of 256 candidate rows, and reads only the
first 15% of each, every millisecond. Its wrong guesses should get 13% of the link. They take about
half, as demand, and the accurate tenant gets half of its share.

Cause: `RowHints::overtake`, in src/reading/row_hints.cpp, promotes each whole sub-batch of 128 KiB
that a read meets, though the read wants a few of its rows. `ReadQueue::on_expedite` then charges
the tenant's prefetch tag nothing for them.

Right: bytes that the tenant never reads take at most 1.5 times its share of what the reads leave.
In the control its rows are whole blocks, of which only those that a read wants are promoted.
"""

import time

from parts.links import Program, megabits, scanner, shuffled, stage, table, tenant, watch
from parts.trials import CONTROL, MIB, fairfetch, give_up, verdict

ROW_BYTES = 4096 if CONTROL else 512
BATCH = (128 << 10) // ROW_BYTES
USED = round(0.15 * BATCH)


def search(job, board):
    rows = job.table(name)
    for ids in fairfetch.Lookahead(shuffled(len(rows), BATCH), rows, reuses_memory=False):
        assert (rows[ids[:USED]][:, 0] == ids[:USED]).all()
        board[0] += USED * ROW_BYTES
        time.sleep(0.001)


with stage(0.5):
    name = table("rows", 256, ROW_BYTES)
    tenant("accurate"), tenant("flooder")
    scanner("accurate", 0, name).set(1)
    flooder = Program("flooder", 1, search, local_bytes=32 * MIB, prefetch="off")
    time.sleep(2)
    read = -flooder.board[0]
    before, after = watch(4, 4)
    read = (read + flooder.board[0]) * 8e-6 / 4
    flooder.check()
    accurate, guessed, demanded = (
        megabits(before, after, *each)
        for each in (["accurate"], ["flooder"], ["flooder", "demand_blocks"])
    )
    if accurate + guessed + demanded < 400:
        give_up("the link was not full")
    unread, accuracy = guessed + demanded - read, USED / BATCH
    due = (accurate + unread) * accuracy / (1 + accuracy)
    verdict(
        unread <= 1.5 * due,
        f"the flooder read {read:.0f} Mb/s, and was sent {demanded:.0f} as demand and "
        f"{guessed:.0f} as prefetches. "
        f"So its waste took {unread:.0f}, where its share is {due:.0f}. The accurate tenant "
        f"got {accurate:.0f}, for {accurate + unread - due:.0f}",
    )
