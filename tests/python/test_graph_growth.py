"""A graph goes by its tables' present lengths, and reads no chunk that has two meanings."""

import numpy as np
import pytest

import fairfetch
from fairfetch import Graph


@pytest.fixture
def job():
    with fairfetch.Job() as attached:
        yield attached


@pytest.fixture
def tables(job):
    arrays = {"indptr": [0, 1, 2], "indices": [1, 0], "weights": [1.0, 1.0]}
    return [job.store(name, rows, writable=True, replace=True) for name, rows in arrays.items()]


@pytest.mark.parametrize("is_made_first", [False, True])
@pytest.mark.parametrize(
    "call, result",
    [
        (lambda graph: [graph.vertex_count, graph.edge_count], [3, 4]),
        (lambda graph: graph.neighbors([2])[0], [0, 1]),
        (lambda graph: graph.sample([2], [2]).vertices, [2, 1]),
        (lambda graph: graph.walk([2], 2, q=2)[0], [2, 1, 0]),
    ],
)
def test_a_call_sees_anothers_appends(job, tables, is_made_first, call, result):
    graph = Graph(*tables) if is_made_first else None
    for name, rows in {"indptr": [4], "indices": [0, 1], "weights": [0.0, 1.0]}.items():
        job.table(name).append(rows)
    assert list(call(graph or Graph(*tables))) == result


def test_edges_that_no_vertex_has_yet_are_refused(job, tables):
    graph = Graph(*tables[:2])
    job.table("indices").append([0])
    with pytest.raises(ValueError, match="must run from 0 to the length of indices, 3"):
        graph.neighbors([0])


@pytest.mark.parametrize("spell", [list, tuple, np.array, lambda edges: list(map(list, edges))])
@pytest.mark.parametrize(
    "edges", [[(0, 1), (1, 2), (2, 0)], [(0, 1), (2, 3)], [(0, 1, 5), (1, 2, 5)]]
)
def test_a_few_edges_are_not_taken_for_columns(job, spell, edges):
    with pytest.raises(ValueError, match="a list of edges or a list of columns"):
        Graph.from_edges(job, "few", [spell(edges)], replace=True)


@pytest.mark.parametrize("cut", [3, 8])
def test_another_chunk_shows_that_a_short_one_is_columns(job, cut):
    columns = np.stack([np.arange(10), np.arange(10)[::-1]])
    graph = Graph.from_edges(job, "cut", np.split(columns, [cut], 1), replace=True)
    assert graph.indices[:].tolist() == columns[1].tolist()
