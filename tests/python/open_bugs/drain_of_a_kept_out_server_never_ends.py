#!/usr/bin/python3 -B
"""The path between two of five servers breaks, so the controller keeps one of them out, and
rebuilds its shards elsewhere. repair.md says "Fix its host or its path, or drain it". The drain
never ends and says nothing, until it times out after ten minutes. `status` is `balanced`, with no
problem, and names neither the broken path nor what the drain waits for.

Cause: a server frees a shard's blocks only on its primary's word (`Repairer::offer`), and a file
only on that of every keeper (`Surplus::advance`), and it can't reach one of those.
`describe_cluster` has no problem for a server that is kept out for complaints.

Right: within 40 s the drain ends with 0 and the server holds no shard, or the drain or a problem in
`status` names a server that can't be reached. Either end of the path will do, but the drain must
say more than which server it drains. In the control the path is mended before the drain.
"""

import contextlib
import re
import subprocess
import threading
import time

from parts.networks import cut, mark, own_network, settled, trial
from parts.trials import (
    COMMAND,
    CONTROL,
    MIB,
    content,
    fairfetch,
    give_up,
    load,
    np,
    spawn,
    state,
    until,
    verdict,
)


def write():
    while True:
        blocks = np.random.randint(region.blocks, size=16)
        with contextlib.suppress(fairfetch.Error):
            region.write(blocks, content(blocks))
        time.sleep(0.05)


def kept_out():
    return [each["id"] for each in state()["servers"] if not each["up"]]


def servers_in(text):
    lists = re.findall(r"(?i)\bservers?[ -](\d+(?:(?:, | and )\d+)*)", text)
    return set(map(int, re.findall(r"\d+", " ".join(lists))))


own_network()
with trial(servers=5, capacity="256M"), contextlib.ExitStack() as fault:
    groups = [mark("server", each) for each in (1, 2)]
    settled()
    load("table", 32 * MIB)
    region = fairfetch.Job(timeout_ms=500).open("table")
    threading.Thread(target=write, daemon=True).start()
    fault.enter_context(cut(groups[0], 2))
    fault.enter_context(cut(groups[1], 1))
    if not until(lambda: state()["balanced"] and kept_out() in ([1], [2]), 30):
        give_up("neither server was kept out")
    (server,) = kept_out()
    if CONTROL:
        fault.close()
    drain = spawn([COMMAND, "drain", str(server)], stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    until(lambda: drain.poll() is not None, 40)
    status, now = drain.poll(), state()
    drain.kill()
    said, row = drain.stdout.read().strip(), now["servers"][server]
    named = servers_in(said) - (
        set() if re.search("reach|path|ke(pt|eps?) (it )?out", said) else {server}
    )
    named |= servers_in(". ".join(now["problems"]))
    verdict(
        (status == 0 and row["shards_held"] == 0) or named & {1, 2},
        f"the drain of server {server} "
        f"{'goes on after 40 s' if status is None else f'ends with {status}'}, and said "
        f"'{said}'. The server has "
        f"{row['shards_held']} shards and {row['used_bytes']} bytes, and the problems are "
        f"{now['problems']}",
    )
