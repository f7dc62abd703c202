#!/usr/bin/python3 -B
"""Two calls on many regions fail wholly where only some of their regions should. `ff_publish_many`
with one handle listed twice publishes none of them. `ff_open_many` of 120 names, in a process that
has room for 96 more handles, opens none.

Cause: `JobSession::answer_each`, in src/agent_daemon/job_session.cpp, throws for the whole message
if a handle is repeated, or if `check_room` fails.

Right: the other regions are published, and 96 are opened. The control lists no handle twice, and
opens 96 names.
"""

import ctypes

from parts.names import failure, publish
from parts.trials import CONTROL, PREFIX, fairfetch, trial, verdict

with trial(), fairfetch.Job() as job:
    regions = job.create_many({f"files/{number}": 100 for number in range(10)})
    failure(lambda: job.publish_many(regions + ([] if CONTROL else regions[:1])))
    published = sum(entry.name != "files/0" for entry in job.entries("files/"))
    for region in regions:
        region.close()

    library = ctypes.CDLL(PREFIX + "/lib/libfairfetch.so")
    publish(job, "file", 1)
    own, count = ctypes.c_void_p(), 96 if CONTROL else 120
    library.ff_attach(None, ctypes.byref(own))

    def open_many(count):
        handles = (ctypes.c_void_p * count)()
        library.ff_open_many(
            own,
            (ctypes.c_char_p * count)(*[b"file"] * count),
            ctypes.c_size_t(count),
            handles,
            None,
        )
        return sum(map(bool, handles))

    opened = open_many(4000) and open_many(count)
    library.ff_detach(own)
    verdict(
        published == 9 and opened >= 96,
        f"{published} of the 9 other regions are published, and {opened} of the 96 that fit "
        "are opened",
    )
