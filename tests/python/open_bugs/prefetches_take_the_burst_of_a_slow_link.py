#!/usr/bin/python3 -B
"""One tenant prefetches flat out over a link of 0.2 Gb/s. Another, on another node, reads eight
blocks in each call, and needs a fifth of the link. Its p99 is two to three times that with no
prefetching. `--gbps 0.5 --blocks 16` gives 1.9, and 1 Gb/s about 1.5.

Cause: `kBulkDepth`, in src/link/pacer.cpp, lets prefetches keep 14 blocks of the wire's burst of
16, whatever the rate. So a read of more than two blocks waits for the rest at the link's pace,
where an idle link sends it at once. A slow link needs no such depth to stay full: 14 blocks are 2.3
ms here.

Right: the p99 is within 1.5 times. In the control it reads two blocks in each call.
"""

from parts.links import (
    COUNTS,
    WIRE_BLOCK,
    Probe,
    alternate,
    compare,
    option,
    scanner,
    stage,
    table,
    tenant,
)
from parts.trials import CONTROL, give_up, verdict

GBPS, BLOCKS = option("--gbps", 0.2), 2 if CONTROL else option("--blocks", 8)
THREADS = dict(bulk_threads=0, spin=True)

with stage(GBPS, server_cpu=THREADS, agent_cpu=THREADS):
    name = table("data", 64)
    tenant("flooder"), tenant("reader")
    flooder = scanner("flooder", 0, name, 0.15, 1024)
    probe = Probe("reader", 1, name, GBPS * 1e9 / 5 / 8 / WIRE_BLOCK / BLOCKS, BLOCKS)
    periods = alternate(flooder.set, 9, 0.7, 0.3)
    ratio, line = compare(probe.log(), *periods)
    if flooder.board[COUNTS] == 0:
        give_up("nothing was prefetched")
    verdict(ratio <= 1.5, line)
