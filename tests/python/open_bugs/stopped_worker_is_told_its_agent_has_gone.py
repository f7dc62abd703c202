#!/usr/bin/python3 -B
"""A forked worker is stopped for longer than its timeout, as by Ctrl-Z, while its first read is
joining the job. When it is continued the read gives FF_UNAVAILABLE, and says that the agent has
stopped. The agent runs, and never had the read. The agent's pause of 0.3 s here only widens the
window.

Cause: `AgentLink::attachment`, in src/client/agent_link.cpp, and `ClientJob::cursor` use a plain
time, where `ff_attach` and other calls use a CallDeadline.

Right: the read succeeds. In the control the worker is stopped for 0.2 s.
"""

import os
import signal
import time

from parts.names import failure, named
from parts.trials import CONTROL, MIB, fairfetch, paused, pid_of, send, trial, undo, verdict

with trial(), fairfetch.Job(timeout_ms=2000) as job:
    region = job.create("data", MIB)
    heard, say = os.pipe()
    with paused(pid_of("agent", 0)):
        if (worker := os.fork()) == 0:
            try:
                os.write(say, named(failure(lambda: region.read([0]))).encode())
            finally:
                os._exit(0)
        undo.callback(send, worker, signal.SIGKILL)
        time.sleep(0.3)
        send(worker, signal.SIGSTOP)
    time.sleep(0.2 if CONTROL else 3)
    send(worker, signal.SIGCONT)
    said = os.read(heard, 1000).decode()
    verdict(said == "no error", f"the continued worker's first read gives {said}")
