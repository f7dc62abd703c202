#!/usr/bin/python3 -B
"""A program hints a list of rows and reads them all, eight at a time, as fast as it can, over a
link of 1 Gb/s. A read that catches up with the hints waits for 256 rows, where it needs eight. So
the p99 of its reads is about six times that without hints, even with its hits counted in. Its total
time is shorter with hints.

Cause: `HintDriver::overtake`, in src/client/hint_driver.cpp, waits until each sub-batch that the
read meets has come whole, for up to 50 ms. A read of a block gives a late prefetch the time of one
miss (`BlockReading::patience_for`), and rows have no such rule.

Right: the p99 of all its reads is within 1.5 times. In the control each read is of one row of 4
KiB, which moves as a block.
"""

import time

from parts.links import credentials, shuffled, stage, table, tenant
from parts.trials import CONTROL, MIB, fairfetch, np, verdict

ROW_BYTES, AT_ONCE = (4096, 1) if CONTROL else (512, 8)


def p99_and_mean(hints):
    times = []
    for _ in range(12):
        ids = next(lists)
        if hints:
            rows.hint(ids)
        for part in ids.reshape(-1, AT_ONCE):
            start = time.monotonic_ns()
            found = rows[part]
            times.append((time.monotonic_ns() - start) / 1e3)
            assert (found[:, 0] == part).all()
    return np.percentile(times, 99), np.mean(times)


with stage(1):
    name = table("rows", 256, ROW_BYTES)
    tenant("reader")
    rows = fairfetch.Job(
        credential=credentials["reader"], local_bytes=32 * MIB, prefetch="off"
    ).table(name)
    lists = shuffled(len(rows), 512 * AT_ONCE)
    (off, mean_off), (on, mean_on) = np.median(
        [[p99_and_mean(hints) for hints in (False, True)] for _ in range(5)], axis=0
    )
    verdict(
        on <= 1.5 * off,
        f"with hints, p99 goes from {off:.0f} to {on:.0f} us, {on / off:.1f} times (mean "
        f"{mean_off:.0f} to {mean_on:.0f})",
    )
