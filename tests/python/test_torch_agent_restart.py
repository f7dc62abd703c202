"""An optimizer outlives its agent, though its table has grown into other shards meanwhile."""

import numpy as np
import pytest
import torch
from harness import FAIRFETCH, local_cluster, output

import fairfetch
from fairfetch.torch import Adam, Embedding

pytestmark = pytest.mark.timed


@pytest.fixture(scope="session", autouse=True)
def cluster():
    with local_cluster("--capacity", "128M", servers=13, slowdown=8):  # Two groups.
        yield


def trainer(table):
    module = Embedding(table)
    optimizer = Adam(module, lr=1)

    def step(row):
        optimizer.zero_grad()
        module(torch.tensor([row])).sum().backward()
        optimizer.step()

    return step


def test_a_state_that_is_larger_than_its_table_is_not_taken_for_restored():
    rows = np.zeros((10_000, 64), np.float32)
    here, there = (fairfetch.Job(node=node, timeout_ms=60_000) for node in (0, 1))
    with here, there:
        step = trainer(here.store("items", rows, writable=True))
        step(1)
        output(FAIRFETCH, "cluster", "stop", "agent", 0)
        table = there.table("items")
        trainer(table)(table.append(rows)[-1])
        output(FAIRFETCH, "cluster", "start", "agent", 0)
        step(2)
        assert (table[2] < 0).all()
