#!/usr/bin/python3 -B
"""One tenant reads batches of 8,192 rows from four servers, over links of 0.5 Gb/s. Another, of the
same weight and on the same node, reads single blocks, and needs 7% of the link. Its reads wait
behind the batch's whole window, for 20 to 30 ms in place of 0.3.

Cause: `FairAdmission::batch_due`, in src/link/admission/admission.cpp, paces batches only while two
tenants have batches. A tenant that makes single reads is no company. So the servers answer up to 2
MiB at once, which queues at the node's link.

Right: the p99 of the single reads is within 6 ms, the time of three of a batch's requests. In the
control a third tenant on that node reads a batch of 16 blocks 50 times a second, which adds to the
load, but makes the agent pace. It then has 3 ms.
"""

import time

from parts.links import Probe, Program, alternate, compare, shuffled, stage, table, tenant
from parts.trials import CONTROL, np, verdict


def read_batches(job, board):
    rows = job.table(name)
    for ids in shuffled(len(rows), 8192):
        while not board[0]:
            time.sleep(0.002)
        rows[ids]


with stage(0.5, servers=4):
    name = table("rows", 192)
    tenant("trainer"), tenant("reader"), tenant("third")
    trainer = Program("trainer", 0, read_batches, prefetch="off")
    third = CONTROL and Probe("third", 0, name, 50, 16)
    probe = Probe("reader", 0, name, 1000)
    quiet, loaded = alternate(lambda on: trainer.board.put(0, on), 5, 0.6)
    trainer.check()
    log = probe.log()
    p99_ns = np.median(
        [
            np.percentile(log[(log[:, 0] >= start) & (log[:, 0] < end), 1], 99)
            for start, end in loaded
        ]
    )
    verdict(p99_ns <= 6e6, f"beside the batches, {compare(log, quiet, loaded)[1]}")
