#!/usr/bin/python3 -B
"""After a server is forgotten, `status` no longer counts shards whose blocks give FF_CORRUPT.

Every file of some of a sealed region's segments is gone when the cluster starts. `status` counts
those shards as corrupt. A server then dies, and is forgotten, as `status` advises. The same reads
give FF_CORRUPT, but `corrupt_shards` is too low, and often 0 with no problem named. So the alert of
deploy.md, `lost_shards + corrupt_shards > 0`, ends while the data is as lost as before. Only
`lost_sealed_regions` still shows it, which neither that alert nor commands.md watches.

Likely cause, not confirmed: `Repairer::add_to`, in src/server/repairer.cpp, reports no corruption
while `Archive::is_repairing` holds, and that lasts until the loader's `was_lost` is set again.

Right: the counts cover every shard that gives the error. The control kills no server.
"""

import signal
from pathlib import Path

from parts.trials import (
    CONTROL,
    MIB,
    fairfetch,
    give_up,
    healed,
    load,
    must,
    pid_of,
    send,
    state,
    trial,
    until,
    verdict,
)


def failing_blocks():
    """Of the first blocks of the region's extents."""
    count = 0
    with fairfetch.Job() as job:
        region = job.open("sealed")
        for block in range(0, region.blocks, 32):
            try:
                region.read([block])
            except fairfetch.Error as error:
                if error.status.name not in ("CORRUPT", "DATA_LOST"):
                    raise
                count += 1
    return count


def counted():
    status = state()
    return status["corrupt_shards"] + status["lost_shards"]


with trial(servers=4, slowdown=2):
    load("sealed", 4 * MIB, "sealed")
    must("sync")
    must("cluster", "down")
    files = [
        path
        for path in Path("c").glob("server-*.sealed/*")
        if int(path.name.split("-")[-1], 16) % 2 == 0
    ]
    shards = len({path.name for path in files})
    for path in files:
        path.unlink()
    must("cluster", "up")
    before = failing_blocks()
    if not until(lambda: counted() == shards, 15):
        give_up(f"{shards} shards have lost their files, and `status` counts {counted()}")
    if not CONTROL:
        send(pid_of("server", 0), signal.SIGKILL)
        until(lambda: state()["servers"][0]["shards_held"] == 0 and counted() == 0, 10)
        must("forget", 0)
        healed(15)
    after = failing_blocks()
    right = until(lambda: counted() == shards, 20, 0.5)
    verdict(
        right,
        f"{before} reads failed before, and {after} now, in {shards} shards. `status` "
        f"counts {counted()}, and has these problems: {state()['problems']}",
    )
