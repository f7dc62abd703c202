#!/usr/bin/python3 -B
"""A program hints batches of blocks two ahead and reads them all, in order. They need a quarter of
a link of 0.2 Gb/s, and it is due half, beside a tenant that always has hints waiting. Once it hints
4,000 blocks that it then doesn't read, as a cancelled query does. Its later hints wait behind those
for many seconds, though it reads later ones all the time. Meanwhile it is at the floor of 5%, all
of which is waste, and every batch misses.

Cause: `Prefetches::overtake`, in src/agent/prefetches_queue.cpp, abandons earlier hints only while
the hint window is full. On a contended link they come too slowly to fill its 1/64 of the cache, and
being waste, they come slower still. `HintWindow::note_more` has the same need.

Right: from 1 s to 3 s afterwards, at least half of its blocks come as prefetches. In the control
the link is otherwise idle.
"""

import collections
import time

from parts.links import Program, megabits, scanner, shuffled, stage, table, tenant, watch
from parts.trials import CONTROL, MIB, give_up, np, verdict


def query(job, board):
    region, coming = job.open(name), collections.deque()
    for blocks in shuffled(region.blocks, 50):
        if board[0]:
            region.hint(np.random.default_rng().permutation(region.blocks)[:4000])
            board[0] = 0
        region.hint(blocks)
        coming.append(blocks)
        if len(coming) > 2:
            region.read(coming.popleft())
            time.sleep(0.03)


def measure():
    """The part of its bytes that were prefetches and used, and a line."""
    before, after = watch(2, 2)
    guessed, demanded, used = (
        megabits(before, after, "reader", each)
        for each in ("prefetch_blocks", "demand_blocks", "used_prefetches")
    )
    return (
        used / (guessed + demanded),
        f"{guessed:.0f} Mb/s of prefetches, of which {used:.0f} were used, and {demanded:.0f} "
        "of demand",
    )


with stage(0.2):
    name = table("data", 160)
    tenant("scanner"), tenant("reader")
    scanner("scanner", 0, name).set(not CONTROL)
    reader = Program("reader", 1, query, local_bytes=256 * MIB, prefetch="off")
    time.sleep(1.5)
    at_first, first_line = measure()
    if at_first < 0.5:
        give_up(f"from the start it had {first_line}")
    reader.board[0] = 1
    time.sleep(1)
    later, line = measure()
    reader.check()
    verdict(later >= 0.5, f"at first it had {first_line}. Afterwards it has {line}")
