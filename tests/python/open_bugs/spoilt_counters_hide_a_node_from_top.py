#!/usr/bin/python3 -B
"""A program with 100 jobs overwrites with 0xff the counters that they keep for their reports. `top
--jobs` then shows no job of that node, of any tenant, and says that the agent doesn't answer.

Cause: `JobAccount::read`, in src/account/account.cpp, lists up to 1,024 servers for each of 256
tables, whatever the cluster has. So each job adds 0.8 MB to one reply, which passes
`kMaxReplyBytes`.

Right: another tenant's job is still shown. In the control nothing is overwritten.
"""

from parts.tenants import add_tenant, start_spoiler
from parts.trials import COMMAND, CONTROL, fairfetch, last_line, output_of, trial, verdict

with trial(), fairfetch.Job(name="bystander"):
    # The first bytes say how many buffers are in use, which is another matter.
    start_spoiler(add_tenant("buggy", "1M"), 100, spoils=not CONTROL, spared_bytes=4)
    for _ in range(3):
        status, text = output_of([COMMAND, "top", "--jobs"])
        if is_shown := "bystander" in text:
            break
    verdict(
        is_shown,
        "`top --jobs` shows the other tenant's job"
        if is_shown
        else f"`top --jobs` ends with: {last_line(text)}",
    )
