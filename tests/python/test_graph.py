"""Samples and walks follow the graph's edges, evenly, and the same wherever the graph lies."""

from typing import Any, Iterator

import numpy as np
import pytest
from scipy import sparse, stats

import fairfetch

RANDOM = np.random.default_rng(1)
DEGREES = np.minimum(RANDOM.pareto(1, 20_000) * 3, 3000).astype(int)  # A quarter have no edge.
INDPTR = np.concatenate([[0], np.cumsum(DEGREES)])
INDICES = RANDOM.integers(len(DEGREES), size=INDPTR[-1])
LOCAL = fairfetch.Graph(INDPTR, INDICES)


@pytest.fixture(scope="module", params=["<i4", "<u8", ">u4"])
def far(request: Any) -> Iterator[fairfetch.Graph]:
    with fairfetch.Job(local_bytes=256 << 10) as job:
        yield fairfetch.Graph(
            job.store("indptr", INDPTR.astype(request.param), replace=True),
            job.store("indices", INDICES.astype(request.param), replace=True),
        )


@pytest.mark.parametrize("replace", [False, True])
@pytest.mark.parametrize("fanouts", [[10, 5, 2], [-1, 1], [400], [0, 3], []])
def test_samples(far: fairfetch.Graph, fanouts: list[int], replace: bool) -> None:
    seeds = [*RANDOM.integers(len(DEGREES), size=100), DEGREES.argmax(), 7, 7]
    sample = far.sample(seeds, fanouts, replace=replace, rng=3)
    same = LOCAL.sample(seeds, fanouts, replace=replace, rng=3)
    assert all(np.array_equal(sample[field], same[field]) for field in range(len(same)))

    vertices, origins, neighbors, edges = sample[:4]
    assert vertices[:len(seeds)].tolist() == seeds
    assert vertices[len(seeds):].tolist() == [
        vertex for vertex in dict.fromkeys(INDICES[edges].tolist()) if vertex not in seeds
    ]
    assert np.array_equal(vertices[neighbors], INDICES[edges])
    assert np.array_equal(vertices[origins], np.searchsorted(INDPTR, edges, "right") - 1)
    assert replace or len(set(zip(origins, edges))) == len(edges)

    assert sum(sample.vertex_counts) == len(vertices)
    hops = np.split(DEGREES[vertices], np.cumsum(sample.vertex_counts))
    drawn = [
        degrees if most < 0 else (degrees > 0) * most if replace else np.minimum(degrees, most)
        for degrees, most in zip(hops, fanouts)
    ]
    assert sample.edge_counts == [counts.sum() for counts in drawn]
    wanted = [count for counts in drawn for count in counts]
    assert np.bincount(origins, minlength=len(wanted)).tolist() == wanted


@pytest.mark.parametrize(
    "degree, fanout, replace", [(6, 3, False), (200, 4, False), (200, 150, False), (7, 9, True)]
)
def test_edges_are_drawn_evenly(degree: int, fanout: int, replace: bool) -> None:
    star = fairfetch.Graph(np.array([0, 5, 5 + degree]), np.zeros(5 + degree, int))
    edges = star.sample(np.ones(20_000, int), [fanout], replace=replace, rng=1).edges - 5
    assert stats.chisquare(np.bincount(edges, minlength=degree)).pvalue > 0.001
    if degree == 6:
        _, counts = np.unique(edges.reshape(-1, 3), axis=0, return_counts=True)
        assert len(counts) == 20 and stats.chisquare(counts).pvalue > 0.001


def test_walks(far: fairfetch.Graph) -> None:
    starts = RANDOM.integers(len(DEGREES), size=500)
    walks = far.walk(starts, 12, rng=5)
    assert np.array_equal(walks, LOCAL.walk(starts, 12, rng=5))
    assert not np.array_equal(walks, LOCAL.walk(starts, 12, rng=6))
    assert walks.shape == (500, 13) and np.array_equal(walks[:, 0], starts)
    here, there = walks[:, :-1].ravel(), walks[:, 1:].ravel()
    matrix = sparse.csr_matrix((np.ones(len(INDICES)), INDICES, INDPTR), (len(DEGREES),) * 2)
    assert np.all(np.where(DEGREES[here] == 0, here == there, matrix[here, there].A1 > 0))
    assert far.walk([], 3).shape == (0, 4)


def test_bad_graphs_and_arguments() -> None:
    def graph(indptr: Any, indices: Any) -> fairfetch.Graph:
        return fairfetch.Graph(np.array(indptr), np.array(indices))

    cases: list[Any] = [
        (lambda: graph([0.0, 1.0], [0]), TypeError, "indptr must be one axis of integers"),
        (lambda: graph([0, 2], [0]), ValueError, "indptr must run from 0"),
        (lambda: graph([0, 2, 1, 2], [0, 0]).walk([1], 1), ValueError, "falls after vertex 1"),
        (lambda: graph([0, 9, 1], [0]).sample([0], [1]), IndexError, "indptr's entry 9"),
        (lambda: graph([0, 1], [-1]).walk([0], 1), IndexError, "indices' entry -1"),
        (lambda: LOCAL.sample([-1], [1]), IndexError, "vertex -1"),
        (lambda: LOCAL.walk([len(DEGREES)], 0), IndexError, "vertex 20000"),
        (lambda: LOCAL.sample([1.5], [1]), TypeError, "integers"),
        (lambda: LOCAL.sample([[1]], [1]), ValueError, "one axis"),
        (lambda: LOCAL.sample([1], [-2]), ValueError, "fanout"),
        (lambda: LOCAL.walk([1], -1), ValueError, "steps"),
    ]
    for refused, error, message in cases:
        with pytest.raises(error, match=message):
            refused()
