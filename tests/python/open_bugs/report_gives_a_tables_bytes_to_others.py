#!/usr/bin/python3 -B
"""A job reads two tables in each `gather`. Exactly 1,023 other regions were made in the cluster
between the two. The report says that one table fetched nothing, and gives its bytes to a line
"(others)", though the job has only two names. Of jobs with 26 tables of unrelated ages, about one
in four has such a pair.

Cause: src/protocol/job_counters.h, `JobCounters::numbers` has one place for each region id modulo
1,024, so each table pushes the other out, and `note_fetched` and `add_to_region` then count under
kOtherTables.

Right: each table's line has about the bytes that it missed. The control makes one region less in
between.
"""

from parts.reports import report_lines, size_in
from parts.trials import CONTROL, MIB, fairfetch, np, trial, verdict

ROWS = 40_000

with trial():
    with fairfetch.Job() as job:
        job.store("users", np.ones((ROWS, 64), "f4"))
        between = [f"other-{number}" for number in range(1023 - CONTROL)]
        for first in range(0, len(between), 100):
            job.create_many(dict.fromkeys(between[first:first + 100], 1))
        job.store("items", np.ones((ROWS, 64), "f4"))
    with fairfetch.Job(local_bytes=2 * MIB) as job:
        tables = job.table("users"), job.table("items")
        for ids in (
            np.random.default_rng(1).permutation(ROWS).reshape(10, -1)
        ):  # Each row once, so all miss.
            job.gather([(table, ids) for table in tables])
        fetched = {
            name: size_in(line["fetched"])
            for name, line in report_lines(job).items()
            if name != "(all)"
        }
    is_right = sorted(fetched) == ["items", "users"] and min(fetched.values()) > 0.9 * ROWS * 256
    figures = ", ".join(f"{name} {size / MIB:.1f}" for name, size in fetched.items())
    verdict(
        is_right, f"each table fetched {ROWS * 256 / MIB:.1f} MiB, and the report says: {figures}"
    )
