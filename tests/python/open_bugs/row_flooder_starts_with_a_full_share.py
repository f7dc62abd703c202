#!/usr/bin/python3 -B
"""A tenant that uses 5% of the rows that it hints starts beside one that reads all, over a link of
0.5 Gb/s. For 0.2 s it passes for fully accurate, and takes half of the link. In its first second it
gets three times its share, which is about 1,500 blocks too many, and more on a faster link. The
known issue of newcomers allows about 15.

Cause: `PrefetchLedger::settle`, in src/agent/prefetch_ledger.h, reports a row's arrival only with
its use or after 200 ms, so at first all that has arrived was used. Blocks that the reader has
passed count at once (`Caches::count_passed`), and rows don't.

Right: its first second has at most 1.3 times its share. In the control it hints blocks.
"""

import time

from parts.links import WIRE_BLOCK, megabits, row_scanner, scanner, stage, table, tenant, watch
from parts.trials import CONTROL, give_up, verdict

with stage(0.5):
    name = table("rows", 256)
    tenant("accurate"), tenant("flooder")
    scanner("accurate", 0, name).set(1)
    flooder = (scanner if CONTROL else row_scanner)("flooder", 1, name, 0.05)
    time.sleep(2)
    (before,) = watch(0)
    flooder.board[0] = 1
    after = watch(1)[-1]
    accurate, flooded = (megabits(before, after, each) for each in ("accurate", "flooder"))
    if accurate + flooded < 400:
        give_up("the link was not full")
    due = (accurate + flooded) * 0.05 / 1.05
    verdict(
        flooded <= 1.3 * due,
        f"in its first second the flooder got {flooded:.0f} Mb/s for a share of {due:.0f}, "
        "which is "
        f"{(flooded - due) * 1e6 / 8 / WIRE_BLOCK:+.0f} blocks",
    )
