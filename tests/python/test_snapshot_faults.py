"""Records what writers and snapshots get back while processes fail, and checks the record.

A team's step n writes n to the team's rows all over two tables, in many messages to each server.
$SNAPSHOT_ROUNDS repeats the faults, for a longer run.
"""

import json
import multiprocessing
import os
import signal
import time
from typing import NamedTuple

import numpy as np
import pytest
from harness import FAIRFETCH, attempt, first, local_cluster, output

import fairfetch

pytestmark = pytest.mark.timed
ROWS, TEAMS, MOST_STEPS = 6000, 3, 1 << 18
FORK = multiprocessing.get_context("fork")


class Team:
    """Its ranks take each step together. The record has a step's start, end and success."""

    def __init__(self, number, nodes):
        self.rows = np.arange(number, ROWS, TEAMS)
        shared = FORK.RawArray("d", len(nodes) * MOST_STEPS * 3)
        self.record = np.frombuffer(shared).reshape(MOST_STEPS, len(nodes), 3)
        self.barrier = FORK.Barrier(len(nodes))
        self.ranks = [FORK.Process(target=self.run, args=each) for each in enumerate(nodes)]

    def run(self, rank, node):
        job = fairfetch.Job(node=node, timeout_ms=5000)
        tables = [job.table("a"), job.table("b")]
        for step in range(1, MOST_STEPS):
            self.record[step, rank, 0] = time.monotonic()
            try:
                self.take_step(job, tables, rank, step)
                self.record[step, rank, 1:] = time.monotonic(), 1
            except fairfetch.Error:
                self.record[step, rank, 1] = time.monotonic()
            self.barrier.wait()

    def take_step(self, job, tables, rank, step):
        if self.barrier.parties == 1:
            return job.scatter([(each, self.rows, step) for each in tables])
        with job.step():
            try:
                tables[rank][self.rows] = step
            finally:
                self.barrier.wait()

    def steps(self):
        """When each began and ended, and whether it succeeded, over all the ranks."""
        record = self.record[:np.flatnonzero(self.record[:, :, 0].any(1))[-1] + 1]
        began = np.where(record[:, :, 0] == 0, np.inf, record[:, :, 0]).min(1)
        began[0] = 0
        return began, record[:, :, 1].max(1), record[:, :, 2].all(1)


class Picture(NamedTuple):
    began: float
    ended: float
    steps: list  # Of each team, the oldest and the newest.


def take_picture(job, teams, number):
    began = time.monotonic()
    copies = job.snapshot({f"{name} {number}": job.table(name) for name in "ab"})
    ended = time.monotonic()
    rows = np.hstack([each[:] for each in copies])
    if number != 0:
        job.delete_many([f"{name} {number - 1}" for name in "ab"])
    return Picture(began, ended, [(rows[each.rows].min(), rows[each.rows].max()) for each in teams])


def check(picture, records):
    moment = max(began[newest] for (began, _, _), (_, newest) in zip(records, picture.steps))
    assert moment <= picture.ended
    for (_, ended, succeeded), (oldest, newest) in zip(records, picture.steps):
        assert not succeeded[oldest + 1:newest + 1].any(), f"a step is divided: {picture}"
        is_due = succeeded & (ended < max(moment, picture.began))
        assert not is_due[oldest + 1:].any(), f"a step is missing: {picture}"


def await_full_copies():
    while json.loads(output(FAIRFETCH, "status", "--json"))["degraded_shards"] != 0:
        time.sleep(0.05)


def pause(pid):
    os.kill(pid, signal.SIGSTOP)
    time.sleep(0.8)  # Beyond a lease.
    os.kill(pid, signal.SIGCONT)


def restart(role, how):
    os.kill(first(role), how)
    attempt(FAIRFETCH, "cluster", "stop", role, 0)  # Waits until it has ended.
    output(FAIRFETCH, "cluster", "start", role, 0)


def test_every_snapshot_shows_one_moment():
    with local_cluster(slowdown=1, servers=3), fairfetch.Job(node=1, timeout_ms=120_000) as job:
        for name in "ab":
            job.store(name, np.zeros((ROWS, 32), np.int64), writable=True)
        teams = [Team(0, [0]), Team(1, [1]), Team(2, [0, 1])]
        writers = [rank for team in teams for rank in team.ranks]
        faults = [
            lambda: pause(writers[0].pid),
            lambda: pause(writers[3].pid),
            lambda: pause(first("agent")),
            lambda: pause(first("server")),
            lambda: restart("agent", signal.SIGKILL),
            lambda: restart("server", signal.SIGKILL),
        ]
        pictures = []
        try:
            for each in writers:
                each.start()
            while not pictures or not all(oldest for oldest, _ in pictures[-1].steps):
                assert all(each.is_alive() for each in writers)
                pictures.append(take_picture(job, teams, len(pictures)))
            for fault in faults * int(os.environ.get("SNAPSHOT_ROUNDS", 1)):
                await_full_copies()
                nemesis = FORK.Process(target=fault)
                nemesis.start()
                while nemesis.is_alive():
                    pictures.append(take_picture(job, teams, len(pictures)))
                pictures.append(take_picture(job, teams, len(pictures)))
                assert nemesis.exitcode == 0
            assert all(each.is_alive() for each in writers)
        finally:
            for each in writers:
                each.kill()
                each.join()
        records = [each.steps() for each in teams]
        for picture in pictures:
            check(picture, records)
        print(len(pictures), "snapshots;", *(f"{ok.sum()}/{len(ok) - 1}" for *_, ok in records))

        last = f"a {len(pictures) - 1}"
        kept = job.table(last)[:]
        await_full_copies()
        os.kill(first("server"), signal.SIGKILL)
        with fairfetch.Job(timeout_ms=120_000) as reader:
            np.testing.assert_array_equal(reader.table(last)[:], kept)
