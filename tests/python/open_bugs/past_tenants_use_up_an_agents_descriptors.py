#!/usr/bin/python3 -B
"""An agent runs under `ulimit -n 1024`, which is to allow it about 80 processes at once. Jobs of
1,100 tenants attach and detach, four at a time. After about a thousand, no job of a new tenant can
attach, nor at times one of an old tenant, though none is attached.

Cause: `Roll::child_locks_file`, in src/agent_daemon/roll.cpp, keeps a descriptor for each tenant
that has ever attached, until the tenant is removed. `count_places` doesn't count those.

Right: every job attaches. In the control all the jobs are of 50 tenants.
"""

import resource
from concurrent.futures import ThreadPoolExecutor

from parts.crowds import allow
from parts.names import failure, named
from parts.trials import CONTROL, fairfetch, must, trial, verdict

JOBS = 1100


def visit(credential):
    return failure(
        lambda: fairfetch.Job(credential=credential, local_bytes=1 << 18, timeout_ms=2000).close()
    )


resource.setrlimit(resource.RLIMIT_NOFILE, (1024, 1024))
allow(115)
with trial(), ThreadPoolExecutor(4) as pool:
    credentials = list(
        pool.map(
            lambda number: must("tenant", "add", f"tenant-{number}"), range(50 if CONTROL else JOBS)
        )
    )
    credentials *= JOBS // len(credentials)
    done, error = 0, None
    while done < JOBS and not error:
        if any(list(pool.map(visit, credentials[done:done + 4]))):
            error = visit(credentials[done + 3])  # It is alone now.
        done += 4
    verdict(
        not error,
        f"after {done} jobs, a lone one gets {named(error)}, and the first tenant's gets "
        f"{named(visit(credentials[0]))}",
    )
