#!/usr/bin/python3 -B
"""The brief's flooder, with rows: a tenant takes batches of 256 candidate rows from four servers,
and reads the first 15% of each, every millisecond. Another tenant on its node reads single blocks.
Links have 0.5 Gb/s. When the first also hints its batches, two ahead, the second's p99 is three or
four times what it is beside the same reads with no hints.

Cause: two that add up. `RowHints::overtake` makes demand of each whole sub-batch that a read meets,
as in wasted_row_hints_travel_as_demand.py. And `FairAdmission::batch_due` doesn't pace a lone
tenant's batches, as in single_reads_wait_behind_a_neighbours_batch.py. So all four servers send the
wrong guesses at once, and they queue at the node's link.

Right: the neighbour's p99 is within 1.5 times. In the control it is on another node.
"""

import collections
import time

from parts.links import Probe, Program, alternate, compare, shuffled, stage, table, tenant
from parts.trials import CONTROL, MIB, verdict


def search(job, board):
    rows, coming = job.table(name), collections.deque()
    for ids in shuffled(len(rows), 256):
        coming.append(ids)
        if board[0]:
            rows.hint(ids)
        if len(coming) > 2:
            rows[coming.popleft()[:38]]
            time.sleep(0.001)


with stage(0.5, servers=4):
    name = table("rows", 192)
    tenant("flooder"), tenant("reader")
    flooder = Program("flooder", 0, search, local_bytes=32 * MIB, prefetch="off")
    probe = Probe("reader", int(CONTROL), name, 1500)
    periods = alternate(lambda on: flooder.board.put(0, on), 6, 0.6)
    flooder.check()
    ratio, line = compare(probe.log(), *periods)
    verdict(ratio <= 1.5, f"beside the hints, {line}")
