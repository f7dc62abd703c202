"""Lets a test act where a step for snapshots begins or ends, which compiled code does."""

from fairfetch._core.abi import Step
from fairfetch._tables import snapshots


def watch_steps(monkeypatch, before_begin=int, after_end=int):
    """`after_end` gives the status that the end is to have, or 0."""
    class Watched:
        def __init__(self, check, jobs, addresses, begins):
            self.step, self.check = Step(check, jobs, addresses, False), check
            self.has_jobs, self.begins, self.has_begun = bool(jobs), begins, False

        def begin(self):
            if self.has_jobs:
                before_begin()
            self.step.begin()
            self.has_begun = self.has_jobs

        def __enter__(self):
            if self.begins:
                self.begin()

        def end(self):
            self.__exit__(None, None, None)

        def __exit__(self, kind, *rest):
            had_begun, self.has_begun = self.has_begun, False
            self.step.__exit__(kind, *rest)
            if had_begun and (status := after_end()) and kind is None:
                self.check(status)

    monkeypatch.setattr(snapshots, "Step", Watched)
