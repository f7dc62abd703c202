"""Trials with thousands of regions or programs."""

import json
import os
import resource
import signal
import time

from parts import trials
from parts.trials import give_up, send, undo


def allow(seconds):
    """Gives the trial longer than usual. Call it before `trial`."""
    trials.LIMIT_S = seconds


def fork(work):
    """Runs `work` in a child, which is ended with the trial. Gives its id."""
    pid = os.fork()
    if pid == 0:
        try:
            signal.signal(signal.SIGTERM, signal.SIG_DFL)
            work()
        finally:
            os._exit(0)
    undo.callback(send, pid, signal.SIGKILL)
    return pid


class Crowd:
    """So many programs, each of which runs `prepare`, and then what that returned whenever it is
    told to.
    """

    def __init__(self, count, prepare):
        self._count = count
        self._told, self._tell = os.pipe()
        answers, self._answer = os.pipe()
        self._answers = os.fdopen(answers)
        self._pids = [fork(lambda: self._serve(prepare, number)) for number in range(count)]
        if failures := [said for said, _ in self._hear() if said]:
            give_up(f"{len(failures)} programs could not start: {failures[0]}")

    def _attempt(self, work):
        began, result, said = time.monotonic(), None, ""
        try:
            result = work()
        except Exception as error:
            said = f"{getattr(error, 'status', error)!r}: {error}"[:300]
        os.write(self._answer, json.dumps([said, time.monotonic() - began]).encode() + b"\n")
        return result

    def _serve(self, prepare, number):
        work = self._attempt(lambda: prepare(number))
        os.read(self._told, 1)
        self._attempt(work)
        time.sleep(300)

    def _hear(self):
        return [json.loads(self._answers.readline()) for _ in range(self._count)]

    def run(self):
        """Once. Gives each program's error, or nothing, and how long it took."""
        os.write(self._tell, bytes(self._count))
        return self._hear()

    def end(self):
        for pid in self._pids:
            send(pid, signal.SIGTERM)


def need_descriptors(count):
    """For the daemons that are started afterwards."""
    most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    if most < count:
        give_up(f"needs `ulimit -Hn` of {count}")
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
