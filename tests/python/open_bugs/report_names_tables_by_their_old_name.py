#!/usr/bin/python3 -B
"""A job stores three tables, each under a temporary name that it then renames, and opens and reads
each once by its final name. The report has one line, under the temporary name, and says that this
table was fetched three times over since it is written.

Cause: src/client/call_counts.h, `table_of` keeps the line that a region's id first got, whatever
name a later handle opened.

Right: each final name has a line with the bytes that were read of it. The control stores them under
their final names.
"""

from parts.reports import report_lines, size_in
from parts.trials import CONTROL, MIB, fairfetch, np, trial, verdict

NAMES = "users", "items", "shops"

with trial(), fairfetch.Job() as job:
    for name in NAMES:
        job.store(name if CONTROL else "staging", np.ones((MIB // 256, 64), "f4")).region.close()
        if not CONTROL:
            job.rename("staging", name)
    for name in NAMES:
        job.table(name)[:]
    read = {
        name: size_in(line["read"]) / MIB
        for name, line in report_lines(job).items()
        if name != "(all)"
    }
    verdict(
        all(0.9 < read.get(name, 0) < 1.2 for name in NAMES),
        f"1 MiB of each was read, and the report says: {read}",
    )
