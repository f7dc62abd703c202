#!/usr/bin/python3 -B
"""A worker process hints each batch of rows two batches early, as in a DataLoader, and its parent
reads every one of them. They need a quarter of a link of 0.5 Gb/s, and are due half of it beside a
tenant that always has hints waiting. All is well until a third tenant's demand fills the link for
one second. From then on the link fetches only rows that were read long ago, every batch misses, and
the tenant stays at the floor of 5%, for good. `--sorted` shows the same in one process that reads
`np.sort(ids)`.

Cause: only `RowHints::overtake` drops waiting hints, and `HintInbox::compare` knows only a read by
the same process, in the same order. Other hints have no age, so up to 262,144 wait in front of the
new ones. Fetching them is waste, which cuts the share to less than the program's pace, so they
never catch up.

Right: 5 s after the link has room again, at least half of its rows come as prefetches. In the
control nobody fills the link.
"""

import contextlib
import multiprocessing
import sys
import threading
import time

from parts.links import Program, megabits, scanner, shuffled, stage, table, tenant, watch
from parts.trials import CONTROL, fairfetch, give_up, np, verdict

BATCH, STEP_S = 1024, 0.03


def from_worker(rows):
    def work():
        ours.close()
        with contextlib.suppress(EOFError, OSError, fairfetch.Error):  # The trial has ended.
            for ids in shuffled(len(rows), BATCH):
                theirs.recv()
                rows.hint(ids)
                theirs.send(ids)

    ours, theirs = multiprocessing.Pipe()
    multiprocessing.get_context("fork").Process(target=work, daemon=True).start()
    ours.send(None), ours.send(None)
    while True:
        ours.send(None)
        yield ours.recv()


def train(job, board):
    rows = job.table(name)
    ahead = map(np.sort, fairfetch.Lookahead(shuffled(len(rows), BATCH), rows, reuses_memory=False))
    for ids in ahead if "--sorted" in sys.argv else from_worker(rows):
        start = time.monotonic_ns()
        assert (rows[ids][:, 0] == ids).all()
        board[0] += time.monotonic_ns() - start
        board[1] += 1
        time.sleep(STEP_S)


def fill_link(job, board):
    def read():
        for ids in shuffled(len(rows), 8192):
            while not board[0]:
                time.sleep(0.005)
            rows[ids]

    rows = job.table(name)
    threading.Thread(target=read).start()
    read()


def measure():
    """The part of its bytes that were prefetches and used, and a line."""
    counts = -trainer.board
    before, after = watch(2, 2)
    waited, steps = (counts + trainer.board)[:2]
    guessed, demanded, used = (
        megabits(before, after, "trainer", each)
        for each in ("prefetch_blocks", "demand_blocks", "used_prefetches")
    )
    return used / (guessed + demanded), (
        f"{guessed:.0f} Mb/s of prefetches, of which {used:.0f} were used, {demanded:.0f} of "
        "demand, "
        f"and a wait of {waited / steps / 1e6:.1f} ms a step"
    )


with stage(0.5, nodes=3):
    name = table("rows", 384)
    tenant("scanner"), tenant("trainer"), tenant("passer")
    passer, trainer = Program("passer", 2, fill_link), Program("trainer", 1, train)
    time.sleep(1)
    scanner("scanner", 0, name).set(1)
    time.sleep(1)
    at_first, first_line = measure()
    if at_first < 0.5:
        give_up(f"from the start it had {first_line}")
    passer.board[0] = not CONTROL
    time.sleep(1)
    passer.board[0] = 0
    time.sleep(5)
    later, line = measure()
    trainer.check(), passer.check()
    verdict(later >= 0.5, f"at first it had {first_line}. 5 s later it has {line}")
