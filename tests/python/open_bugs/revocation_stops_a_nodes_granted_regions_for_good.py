#!/usr/bin/python3 -B
"""Thirty programs of one tenant, on one node, each have 4,000 different regions of another tenant
open. The operator revokes the tenant's grant on an unrelated region, which nobody has open. From
then on every read of all 120,000 regions gives FF_TIMEOUT, for as long as the programs keep them
open. `status` shows no problem.

Cause: any revocation suspends all of a tenant's granted handles until a controller confirms them.
`reopen`, in src/agent_daemon/reopener.cpp, asks about all in one call, at 9 bytes each. Past about
116,000 that exceeds the 1 MiB that an admin port takes, so the same call is refused again and
again.

Right: every program reads within 25 s of the revocation. The control has 28 programs, and so
112,000 regions.
"""

import time

from parts.crowds import Crowd, allow
from parts.trials import CONTROL, fairfetch, give_up, must, state, trial, verdict

PROGRAMS, EACH = 28 if CONTROL else 30, 4000


def names(number):
    return [f"{number}/{each}" for each in range(EACH)]


def publisher(number):
    def publish():
        with fairfetch.Job(local_bytes=1 << 20) as job:
            for part in range(number, PROGRAMS, 2):
                regions = job.create_many(dict.fromkeys(names(part), 100), "shared")
                regions[0].scatter(0, b"\1")
                job.publish_many(regions)
                for region in regions:
                    region.close()

    return publish


def reader(number):
    job = fairfetch.Job(node=1, local_bytes=1 << 20, credential=credential, timeout_ms=5000)
    regions = job.open_many("default/" + name for name in names(number))
    assert regions[0].gather(0, 1)[0] == 1

    def read():
        end = time.monotonic() + 20
        while True:
            try:
                assert regions[0].gather(0, 1)[0] == 1, "other bytes"
                return
            except fairfetch.Error:
                if time.monotonic() > end:
                    raise

    return read


allow(180)
with trial(nodes=2, capacity="16G"):
    credential = must("tenant", "add", "reader").split()[-1]
    with fairfetch.Job() as owner:
        owner.create("unrelated", 100)
    if failure := max(said for said, _ in Crowd(2, publisher).run()):
        give_up(failure)
    must("region", "grant", "default/*", "reader")
    readers = Crowd(PROGRAMS, reader)
    must("region", "revoke", "default/unrelated", "reader")
    failures = [said for said, _ in readers.run() if said]
    verdict(
        not failures,
        f"with {PROGRAMS * EACH} regions open, {len(failures)} of {PROGRAMS} programs still "
        "can't read 20 s after the "
        f"revocation. Problems in status: {state().get('problems')}. {''.join(failures[:1])}",
    )
