#!/usr/bin/python3 -B
"""A writable table from `empty` has records of 250 named columns, 1,000 bytes each, as a wide CSV
file gives. `append` refuses it, and says that it takes a table "from `empty` or
`store(writable=True)`", which this is. With 100 columns it says only that the region "has no header
that can be changed". limits.md has no such limit.

Cause: python/fairfetch/_tables/appends.py, `have_room` needs a header of one block, and
`Table.append` has one message for all reasons.

Right: the rows are appended, or an error names the header, the dtype or the fields. The control has
40 columns.
"""

import re

from parts.trials import CONTROL, fairfetch, np, trial, verdict

with trial(), fairfetch.Job() as job:
    record = np.dtype([(f"sensor_{number}", "f4") for number in range(40 if CONTROL else 250)])
    try:
        table = job.empty("readings", 3, record)
        ids = table.append(np.ones(2, record))
    except (ValueError, TypeError, fairfetch.Error) as error:
        verdict(re.search("header|dtype|field|column", str(error)), f"it says: {error}")
    verdict(
        ids == range(3, 5) and (table[3:] == np.ones(2, record)).all(),
        f"the rows got the ids {ids}",
    )
