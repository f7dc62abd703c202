"""A sketch of far weights changes no draw, and saves most of their reads."""

import pickle

import numpy as np
import pytest

import fairfetch
from fairfetch._core.reservation import Reservation

VERTICES = 20_000
RANDOM = np.random.default_rng(1)
DEGREES = np.minimum(RANDOM.pareto(1, VERTICES) * 8, 3000).astype(int) + (np.arange(VERTICES) > 9)
INDPTR = np.concatenate([[0], np.cumsum(DEGREES)])
EDGES = int(INDPTR[-1])
INDICES = RANDOM.integers(VERTICES, size=EDGES)
WEIGHTS = {
    "even": RANDOM.random(EDGES, np.float32),
    "equal": np.ones(EDGES, np.int32),
    "heavy-tailed": RANDOM.lognormal(0, 5, EDGES),
    "mostly zero": RANDOM.integers(0, 5, EDGES) // 4,
    "extreme": RANDOM.choice([0, 5e-324, 2e-323, 1e-307, 1e-300] * 4 + [1e280], EDGES),
}
STARTS = np.arange(VERTICES)


def far_graph(job, weights):
    table = job.store("weights", weights, replace=True)
    return fairfetch.Graph(INDPTR, INDICES, table, threads=3, copy=True)


def free_bytes(job):
    (probe := Reservation(job._handle)).resize(0)
    return probe.most


@pytest.mark.parametrize("kind", WEIGHTS)
@pytest.mark.parametrize("bits", [3, 4, 5, 7, 9, 16])
def test_draws_are_those_of_local_weights(kind, bits):
    local = fairfetch.Graph(INDPTR, INDICES, WEIGHTS[kind], copy=True)
    with fairfetch.Job(local_bytes=EDGES * bits // 7) as job:
        far, before = far_graph(job, WEIGHTS[kind]), free_bytes(job)
        assert np.array_equal(far.walk(STARTS, 10, rng=1), local.walk(STARTS, 10, rng=1))
        for p, q in (0.1, 2), (4, 30):
            assert np.array_equal(*(each.walk(STARTS, 3, p, q, rng=2) for each in (far, local)))
        for replace in True, False:
            both = (each.sample(STARTS, [4], replace=replace, rng=3).edges for each in (far, local))
            assert np.array_equal(*both)
        assert (free_bytes(job) < before) == (bits >= 4)


@pytest.mark.parametrize("kind", ["even", "heavy-tailed"])
def test_few_draws_read_their_weights(kind):
    with fairfetch.Job(local_bytes=EDGES * 3 // 2) as job:
        graph = far_graph(job, WEIGHTS[kind])
        graph.walk(STARTS, 10)
        before = job.stats().reads
        graph.walk(STARTS, 10)
        assert job.stats().reads - before < 10 * VERTICES / 100


def test_a_sketch_follows_the_lists_and_the_weights():
    with fairfetch.Job(local_bytes=EDGES * 2) as job:
        graph = far_graph(job, WEIGHTS["even"])
        graph.walk(STARTS, 10)
        graph.indptr = np.concatenate([[0], np.cumsum(DEGREES[::-1])])
        for name in "even", "heavy-tailed":
            graph.weights = job.store(name, WEIGHTS[name], replace=True)
            due = fairfetch.Graph(graph.indptr, INDICES, WEIGHTS[name]).walk(STARTS, 10, rng=1)
            for each in graph, pickle.loads(pickle.dumps(graph)):
                assert np.array_equal(each.walk(STARTS, 10, rng=1), due)


def test_a_sketch_waits_for_enough_draws_and_gives_its_room_back():
    with fairfetch.Job(local_bytes=EDGES * 2) as job:
        graph, before = far_graph(job, WEIGHTS["even"]), free_bytes(job)
        graph.walk(STARTS[:100], 10)
        assert free_bytes(job) == before
        graph.walk(STARTS, 10)
        (other := job.store("other", np.zeros(10), replace=True)).pin()
        other.unpin()
        assert free_bytes(job) == before
        graph.walk(STARTS, 10)
        assert free_bytes(job) < before
        del graph
        assert free_bytes(job) == before


def test_the_lists_of_a_stored_graph_are_pinned_without_its_weights():
    with fairfetch.Job(local_bytes=EDGES * 5) as job:
        edges = np.repeat(STARTS, DEGREES), INDICES, WEIGHTS["even"]
        graph = fairfetch.Graph.from_edges(job, "pinned", [edges], progress=False)
        with pytest.raises(fairfetch.Error, match="can't pin"):
            graph.weights.pin()
        graph.indices.pin()
        graph.indptr.pin()
        graph.weights[::7]
        before = job.stats().demand_reads
        graph.neighbors(RANDOM.permutation(STARTS))
        assert job.stats().demand_reads == before


def test_a_scan_of_a_pinned_table_fetches_nothing_again():
    with fairfetch.Job(local_bytes=EDGES * 10) as job:
        (table := job.store("scanned", INDICES, replace=True)).pin()
        before = job.stats().fetched_blocks
        for start in range(0, EDGES, 10_000):
            assert np.array_equal(table[start:start + 10_000], INDICES[start:start + 10_000])
        assert job.stats().fetched_blocks == before
