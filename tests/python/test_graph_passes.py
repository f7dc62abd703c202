"""A pass of `graph.batches` gives all its batches or raises, and keeps none after an error."""

import gc
import os
import signal
import weakref

import numpy as np
import pytest

import fairfetch

GRAPH = fairfetch.Graph(np.arange(9), np.arange(8))


@pytest.fixture
def job():
    with fairfetch.Job() as attached:
        yield attached


def test_a_pass_that_failed_never_says_that_it_is_over():
    batches = GRAPH.batches([[0], [8], [1]], [1], [])
    with pytest.raises(IndexError):
        list(batches)
    with pytest.raises(RuntimeError, match="ended by IndexError"):
        next(batches)


def test_a_pass_that_failed_needs_no_collector_to_free_its_memory():
    features = np.zeros(8)
    left, batches = weakref.ref(features), GRAPH.batches([[0], [8]], [1], [features])
    gc.disable()
    try:
        list(batches)
    except IndexError:
        del features, batches
    finally:
        is_freed = left() is None
        gc.enable()
    assert is_freed


@pytest.mark.filterwarnings("ignore:.*fork")
def test_a_pass_that_was_begun_before_a_fork_raises_in_the_child():
    batches = GRAPH.batches([[n] for n in range(8)], [1], [])
    next(batches)
    if (child := os.fork()) == 0:
        try:
            signal.alarm(60)
            list(batches)
        except RuntimeError:
            os._exit(0)
        finally:
            os._exit(1)
    assert os.waitpid(child, 0)[1] == 0 and len(list(batches)) == 7


def test_rows_may_be_appended_until_their_batch_is_due(job):
    features, seen = job.store("features", [0], writable=True), []
    for _, (rows,) in GRAPH.batches([[n] for n in range(8)], [1], [features]):
        seen += rows.tolist()
        features.append([len(seen)])
    assert seen == list(range(8))


def test_chunks_that_have_been_used_up_replace_no_graph(job):
    chunks = iter([([0], [1])])
    fairfetch.Graph.from_edges(job, "graph", chunks, progress=False)
    with pytest.raises(ValueError, match="there is no chunk"):
        fairfetch.Graph.from_edges(job, "graph", chunks, replace=True, progress=False)
    assert fairfetch.Graph.open(job, "graph").edge_count == 1
    assert fairfetch.Graph.from_edges(job, "none", [], progress=False).edge_count == 0
