#!/usr/bin/python3 -B
"""A tenant of weight 10 starts single reads at random moments, which need a third of a link of 0.5
Gb/s. One of weight 1 keeps eight reads under way on each of two other nodes. The server loses its
cores for 5 ms, once. From then on the heavy tenant gets only about a fifth of the link, its backlog
never clears, and each of its reads takes about 20 ms in place of 0.2.

Cause: with over eight under way its reads go as batches (`IoWorker::pass_on_as_batch`), and stay so
until none is left. Against the other's single reads, all batches together get one turn after
`kSinglesPerBatch`, whatever the weights (src/link/scheduler/link_scheduler.cpp).

Right: two seconds later its median read takes under 2 ms. In the control it needs a tenth of the
link.
"""

import time

from parts.links import WIRE_BLOCK, Actor, Probe, credentials, megabits, stage, table, tenant, watch
from parts.trials import CONTROL, np, paused, pid_of, verdict

NEED = 50 if CONTROL else 165  # Mb/s.

with stage(0.5, nodes=3):
    name, server = table("data", 64), pid_of("server", 0)
    tenant("heavy", 10), tenant("light")
    probe = Probe("heavy", 2, name, NEED * 1e6 / 8 / WIRE_BLOCK)
    floods = [Actor("probe", credentials["light"], node, name, 1e6, 8, "LOG") for node in (0, 1)]
    time.sleep(1)
    with paused(server):
        time.sleep(0.005)
    time.sleep(2)
    start = time.monotonic_ns()
    before, after = watch(2, 2)
    log = probe.log()
    median_ms = np.median(log[log[:, 0] >= start, 1]) / 1e6
    heavy, light = (megabits(before, after, each, "demand_blocks") for each in ("heavy", "light"))
    verdict(
        median_ms < 2,
        f"the heavy tenant asks for {NEED} Mb/s and gets {heavy:.0f}, and the light one "
        f"{light:.0f}. "
        f"Its median read takes {median_ms:.1f} ms",
    )
