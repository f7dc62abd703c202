#!/usr/bin/python3 -B
"""In `cluster down`, one server's sync of its folder gives EIO, once, after its save has been
renamed. `down` says that the server keeps running, and that "`up` starts the rest". But `up` waits
for 60 s and fails, and no region can be used. Neither it nor `status` names the cause or the
remedy, which is to stop that server again. Both advise bringing it back or `fairfetch forget 0`,
which is refused since it runs. strace injects the error.

Cause: after such an error `try_to_save`, in src/server_daemon/server_daemon.cpp, rightly keeps the
server frozen. But `down` gives the advice for a server that serves on, and neither `up` nor the
controller's status asks a running, unheard server for its save's state.

Right: `up` brings the region back, or it or `status` tells of the failed save. The control fails
the sync of the file, before the renaming.
"""

import re
import signal
import subprocess
import time

from parts.mounts import read
from parts.trials import (
    COMMAND,
    CONTROL,
    MIB,
    call,
    give_up,
    load,
    must,
    need,
    output_of,
    pid_of,
    spawn,
    trial,
    unreadable,
    verdict,
)

need("strace", "strace")
with trial(servers=3):
    load("data", 4 * MIB)
    for number in [1] if CONTROL else range(4, 0, -1):
        tracer = spawn(
            [
                "strace",
                "-fyo",
                "calls",
                "-e",
                "trace=fsync,rename",
                "-e",
                f"inject=fsync:error=EIO:when={number}",
                "-p",
                str(pid_of("server", 0)),
            ],
            stderr=subprocess.DEVNULL,
        )
        time.sleep(1)
        status, _ = call([COMMAND, "cluster", "down"], 20)
        tracer.send_signal(signal.SIGINT)
        tracer.wait()
        if CONTROL or re.search(rb'server-0.data"\) = 0\n.*INJECTED', read("calls")):
            break
        must("cluster", "up")
    else:
        give_up("no sync after the save's renaming was met")
    status, said = output_of([COMMAND, "cluster", "up"], 70)
    if status == 0:
        verdict(not (problem := unreadable("data")), f"up succeeds. {problem}".strip())
    said += output_of([COMMAND, "status"])[1]
    verdict(
        re.search("(?i)save|Input/output", said),
        f"up ends with {status}: {said.splitlines()[0][:230]}",
    )
