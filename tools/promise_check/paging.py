#!/usr/bin/python3
"""paging.py NODE FILE: runs promise_pages until SIGTERM, and adds how each run ended to FILE."""
import itertools
import json
import os
import signal
import subprocess
import sys
import threading

from clock import now_ns

# Its own 4 s, and the default deadlines of a call to a controller and of a read, twice over.
PATIENCE_S = 90


def run(memory: str, node: str) -> dict[str, object]:
    command = ["promise_pages", memory, "--node", node]
    if memory == "heap":
        command = ["fairfetch", "run", "--local", "4M", "--node", node, "--", *command]
    start_ns = now_ns()
    child = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True,
                             start_new_session=True)
    try:
        output, errors = child.communicate(timeout=PATIENCE_S)
    except subprocess.TimeoutExpired:
        os.killpg(child.pid, signal.SIGKILL)
        output, errors = "", child.communicate()[1] + "it hung"
    status = child.returncode if child.returncode >= 0 else 128 - child.returncode
    return {"memory": memory, "start_ns": start_ns, "end_ns": now_ns(), "status": status,
            "pages": int(output or 0), "message": errors.strip()}


def main() -> None:
    stopping = threading.Event()
    signal.signal(signal.SIGTERM, lambda *_: stopping.set())
    kinds = itertools.cycle(["heap", "private", "sealed"])
    for memory in itertools.islice(kinds, int(sys.argv[1]), None):
        with open(sys.argv[2], "a") as file:
            print(json.dumps(run(memory, sys.argv[1])), file=file)
        if stopping.wait(0.2):
            return


if __name__ == "__main__":
    main()
