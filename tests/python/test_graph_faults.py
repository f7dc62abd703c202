"""A loader's rows and a sketch's draws stay right while daemons are killed."""

import os
import signal

import numpy as np
import pytest
from harness import FAIRFETCH, attempt, first, local_cluster, wait_for

import fairfetch

pytestmark = pytest.mark.timed

VERTICES = 20_000


@pytest.mark.parametrize("role", ["agent", "server"])
def test_a_loop_outlasts_a_daemon(role):
    random = np.random.default_rng(1)
    lists = np.arange(VERTICES + 1) * 16, random.integers(VERTICES, size=16 * VERTICES)
    weights, features = random.random(16 * VERTICES), random.random((VERTICES, 50))
    seeds = random.integers(VERTICES, size=(20, 300))
    due = fairfetch.Graph(*lists, weights).batches(seeds, [5, 5], [], replace=True, rng=2)
    with local_cluster(servers=3), fairfetch.Job(local_bytes=2 << 20, timeout_ms=60_000) as job:
        graph = fairfetch.Graph(*lists, job.store("weights", weights), copy=True)
        batches = graph.batches(seeds, [5, 5], [job.store("x", features)], replace=True, rng=2)
        for number, ((sample, (rows,)), (same, _)) in enumerate(zip(batches, due, strict=True)):
            assert np.array_equal(sample.edges, same.edges)
            assert np.array_equal(rows, features[sample.vertices])
            if number == 6:
                os.kill(first(role), signal.SIGKILL)
            if number == 6 and role == "agent":
                wait_for(lambda: attempt(FAIRFETCH, "cluster", "start", role, 0).returncode == 0)
