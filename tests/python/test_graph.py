"""Samples and walks have their exact distributions, and are the same wherever the graph lies."""

import collections
import itertools
import os
import pickle
import signal
import sys
import threading
from typing import Any, Iterator

import numpy as np
import pytest
from harness import output
from scipy import sparse, stats

import fairfetch

RANDOM = np.random.default_rng(1)
DEGREES = np.minimum(RANDOM.pareto(1, 20_000) * 3, 3000).astype(int)  # A quarter have no edge.
INDPTR = np.concatenate([[0], np.cumsum(DEGREES)])
INDICES = RANDOM.integers(len(DEGREES), size=INDPTR[-1])
WEIGHTS = RANDOM.integers(0, 4, len(INDICES)) ** 3
LOCAL = fairfetch.Graph(INDPTR, INDICES)


@pytest.fixture
def job():
    with fairfetch.Job(local_bytes=256 << 10) as job:
        yield job


def from_lists(lists, weights=None, **keywords):
    indptr = np.cumsum([0, *map(len, lists)])
    joined = None if weights is None else np.concatenate(weights)
    return fairfetch.Graph(indptr, np.concatenate(lists).astype(int), joined, **keywords)


def star(weights):
    """Vertex 1 has these weights, from edge 5 on, so that it shares a group with vertex 0."""
    return from_lists([[0] * 5, np.zeros(len(weights))], [[1e30] * 5, weights])


def assert_distribution(outcomes, chances):
    """Outcomes that are due fewer than 10 times are judged together."""
    counts, total = collections.Counter(outcomes), sum(chances.values())
    assert all(chances.get(outcome, 0) > 0 for outcome in counts)
    due = np.array([chance / total * len(outcomes) for chance in chances.values()])
    seen = np.array([counts[outcome] for outcome in chances])
    rare = due < 10
    assert stats.poisson.sf(seen[rare].sum() - 1, due[rare].sum() + 1e-12) > 1e-4
    spread = np.sum((seen[~rare] - due[~rare]) ** 2 / due[~rare])
    assert stats.chi2.sf(spread, max(np.sum(~rare) - 1, 1)) > 1e-4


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
    def graph(*arrays: Any) -> fairfetch.Graph:
        return fairfetch.Graph(*map(np.array, arrays))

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
        (lambda: graph([0, -1, 1], [0]).neighbors([1]), IndexError, "indptr's entry -1"),
        (lambda: graph([0, 1], [1]).neighbors([0]), IndexError, "indices' entry 1"),
        (lambda: graph([0, 2], [1, 0]).walk([0], 2, q=2), IndexError, "indices' entry 1"),
        (lambda: LOCAL.neighbors([len(DEGREES)]), IndexError, "vertex 20000"),
        (lambda: LOCAL.walk([1], 1, p=0), ValueError, "p must be from"),
        (lambda: LOCAL.walk([1], 1, q=np.nan), ValueError, "q must be from"),
        (lambda: LOCAL.walk([1], 1, q="2"), TypeError, "q must be a number"),
        (lambda: fairfetch.Graph([0], []), TypeError, "table or an ndarray, not a list"),
        (lambda: fairfetch.Graph(INDPTR, INDICES, threads=0), ValueError, "threads"),
        (lambda: fairfetch.Graph(INDPTR, INDICES, WEIGHTS[1:]), ValueError, "weights for"),
        (lambda: fairfetch.Graph(INDPTR, INDICES, WEIGHTS * 1j), TypeError, "real numbers"),
        (lambda: fairfetch.Graph(INDPTR, INDICES, np.ma.masked_equal(WEIGHTS, 8)),
         TypeError, "weights has masked values"),
        (lambda: star([1, -1]), ValueError, "edge 6, of vertex 1, has the weight -1"),
        (lambda: star([np.nan]), ValueError, "edge 5, of vertex 1, has the weight nan"),
        (lambda: star([1, 1e308]), ValueError, "edge 6, .* not from 0 to 1e.290"),
        (lambda: graph([0, 2, 1, 2], [0, 0], [1, 1]), ValueError, "falls"),
    ]
    for refused, error, message in cases:
        with pytest.raises(error, match=message):
            refused()


SKEWED = np.random.default_rng(2).pareto(0.7, 300) * (np.arange(300) // 40 % 3 > 0)


@pytest.mark.parametrize("weights", [[3, 0, 1, 2], SKEWED, [1e-300] * 40 + [0] * 70])
def test_single_draws_follow_the_weights(weights):
    graph, chances = star(weights), dict(enumerate(weights, 5))
    for fanout, replace in (1, False), (3, True):
        edges = graph.sample(np.ones(40_000, int), [fanout], replace=replace, rng=1).edges
        assert len(edges) == 40_000 * fanout
        assert_distribution(edges.tolist(), chances)


@pytest.mark.parametrize("spacing", [1, 50])  # A short list, or a long one.
@pytest.mark.parametrize(
    "weights", [[1, 2, 3, 4, 5, 9, 1, 1], [1e6, 1, 2, 3, 1e3, 4], [1, 1e40, 2, 3, 4]]
)
def test_draws_without_replacement_are_successive(weights, spacing):
    spaced = np.zeros(len(weights) * spacing)
    spaced[::spacing] = weights
    chances = collections.defaultdict(float)
    for order in itertools.permutations(range(len(weights)), 3):
        left = [sum(w for i, w in enumerate(weights) if i not in order[:n]) for n in range(3)]
        chances[tuple(sorted(order))] += np.prod(np.take(weights, order) / left)
    edges = star(spaced).sample(np.ones(30_000, int), [3], rng=1).edges
    assert_distribution(list(map(tuple, (edges.reshape(-1, 3) - 5) // spacing)), chances)


def test_many_draws_from_a_long_list():
    """The heavy edges are always drawn, and leave two draws for the light ones."""
    weights = np.zeros(300)
    weights[:280:10], weights[[5, 155, 295]] = 1e12, (1, 2, 5)
    edges = star(weights).sample(np.ones(20_000, int), [30], rng=1).edges - 5
    left_out = 455 - edges[edges % 10 == 5].reshape(20_000, 2).sum(axis=1)
    chances = {5: 2 * 5 / 6 + 5 * 2 / 3, 155: 5 / 7 + 5 / 3, 295: 2 / 7 + 2 / 6}
    assert_distribution(left_out.tolist(), chances)


@pytest.mark.parametrize("length", [4, 400])
def test_edges_without_weight_are_never_drawn(length):
    some = np.zeros(length)
    some[[1, -2]] = 1
    graph = from_lists([[1] * length, [2] * length, [0] * length], [some, some * 0, some])
    sample = graph.sample([0, 1, 2], [3], rng=1)
    assert sample.edges.tolist() == [1, length - 2, 2 * length + 1, 3 * length - 2]
    assert sample.origins.tolist() == [0, 0, 2, 2] and sample.neighbors.tolist() == [1, 1, 0, 0]
    assert graph.sample([1, 0], [3], replace=True, rng=1).origins.tolist() == [1, 1, 1]
    assert graph.sample([1], [-1]).edge_counts == [length]
    for p in 1, 2:
        assert graph.walk([2], 4, p, p).tolist() == [[2, 0, 1, 1, 1]]


@pytest.mark.parametrize("is_weighted", [False, True])
@pytest.mark.parametrize("is_sorted", [False, True])
@pytest.mark.parametrize(
    "p, q", [(1, 1), (0.25, 4), (2, 0.5), (3, 1), (0.2, 1), (0.01, 0.5), (1e4, 1e3), (1e-9, 1e-8)]
)
def test_walks_have_node2vecs_distribution(p, q, is_sorted, is_weighted):
    """The graph is directed, and has loops, repeated edges, a dead end and a long list."""
    random = np.random.default_rng(3)
    lists = [random.integers(8, size=degree) for degree in (6, 3, 90, 1, 4, 0, 2, 5)]
    lists = [np.sort(each) for each in lists] if is_sorted else lists
    weights = [random.integers(1, 9, len(each)) if is_weighted else each * 0 + 1 for each in lists]
    weights[2][::3] *= not is_weighted

    def step(before, here):
        chances = collections.defaultdict(float)
        for to, weight in zip(lists[here], weights[here]):
            is_plain = before is None or (to != before and to in lists[before])
            chances[to] += weight / (1 if is_plain else p if to == before else q)
        return {to: chance / sum(chances.values()) for to, chance in chances.items()} or {here: 1}

    paths = {(None, 0): 1}
    for _ in range(4):
        paths = {(*path, to): chance * more for path, chance in paths.items()
                 for to, more in step(*path[-2:]).items()}
    graph = from_lists(lists, weights if is_weighted else None)
    walks = graph.walk(np.zeros(60_000, int), 4, p, q, 1)
    assert_distribution([(None, *walk) for walk in walks.tolist()], paths)


def results(graph):
    starts = [*range(700), *[DEGREES.argmax()] * 30]
    return [
        *graph.sample(starts, [10, 3], rng=1)[:4],
        *graph.sample(starts, [4, 2], replace=True, rng=2)[:4],
        graph.walk(starts, 5, rng=3),
        graph.walk(starts, 5, 0.25, 4, rng=4),
        *graph.neighbors(starts),
    ]


def assert_same(found, wanted):
    assert len(found) == len(wanted) and all(map(np.array_equal, found, wanted))


class Indexed:
    """Neither a table nor an ndarray."""

    def __init__(self, array):
        self.array, self.shape, self.dtype = array, array.shape, array.dtype

    def __getitem__(self, ids):
        return self.array[ids]


@pytest.mark.parametrize(
    "places, dtypes, threads",
    [
        ("local local local", "<i8 <i8 <f8", 5),
        ("far far far", "<i8 <i4 <f4", 1),
        ("far far far", ">u8 <u2 <f2", 3),
        ("local far local", "<u4 >i2 >f8", 2),
        ("far local writable", "<i4 <u8 i1", 1),
        ("reversed reversed reversed", "<i8 <i4 >f4", 2),
        ("indexed indexed indexed", "<i8 <i4 <f4", 2),
    ],
)
def test_a_seed_fixes_the_result(job, places, dtypes, threads):
    put = {
        "local": lambda name, array: array,
        "far": lambda name, array: job.store(name, array, replace=True),
        "writable": lambda name, array: job.store(name, array, replace=True, writable=True),
        "reversed": lambda name, array: array[::-1].copy()[::-1],
        "indexed": lambda name, array: Indexed(array),
    }
    given = zip(places.split(), "abc", (INDPTR, INDICES, WEIGHTS), dtypes.split())
    arrays = [put[place](name, array.astype(dtype)) for place, name, array, dtype in given]
    wanted = results(fairfetch.Graph(INDPTR, INDICES, WEIGHTS))
    assert_same(results(fairfetch.Graph(*arrays, threads=threads)), wanted)
    assert_same(results(fairfetch.Graph(*arrays[:2], threads=threads)), results(LOCAL))


@pytest.mark.parametrize("place", ["local", "read-only view", "writable"])
def test_a_call_reads_the_present_values(job, place):
    """Each change outdates a summary: of the weights, of the lists' order, or the sorted copy."""
    sources = np.repeat(np.arange(len(DEGREES)), DEGREES)
    values = [INDPTR, INDICES[np.lexsort((INDICES, sources))], WEIGHTS]
    arrays = given = [each.copy() for each in values]
    if place == "writable":
        stored = zip("abc", values)
        arrays = given = [job.store(*each, replace=True, writable=True) for each in stored]
    elif place == "read-only view":
        given = [np.broadcast_to(each, each.shape) for each in arrays]
    graph = fairfetch.Graph(*given)
    results(graph)
    turned = INDPTR[-1] - INDPTR[::-1]
    for which, new in (2, WEIGHTS[::-1]), (1, INDICES), (1, INDICES[::-1]), (0, turned):
        arrays[which][:] = values[which] = new
        assert_same(results(graph), results(fairfetch.Graph(*values)))
    arrays[2][9] = -1
    for _ in range(2):
        with pytest.raises(ValueError, match="edge 9, .* the weight -1"):
            graph.walk([0], 1)


@pytest.mark.parametrize("dtype, step", [("u1", 1), ("<f4", 1), (">f8", 1), ("<i2", 2)])
def test_a_change_to_any_one_weight_is_seen(dtype, step):
    weights = np.zeros(99 * step, dtype)[::step]
    graph = fairfetch.Graph(np.array([0, 99]), np.zeros(99, int), weights)
    for edge in range(99):
        assert graph.sample([0], [1], replace=True).edge_counts == [0]
        weights[edge] = 1
        assert graph.sample([0], [1], replace=True).edges.tolist() == [edge]
        weights[edge] = 0


def test_an_array_may_be_swapped_for_another(job):
    graph = fairfetch.Graph.from_edges(job, "swapped", [([0] * 99, [1] * 99, [1] * 99)])
    graph.weights = job.store("last", np.arange(99) // 98)
    assert graph.sample([0] * 50, [1]).edges.tolist() == [98] * 50
    graph.weights = np.ones(3)
    with pytest.raises(ValueError, match="3 weights for 99 edges"):
        graph.walk([0], 1)


def test_a_graph_with_its_own_copies_never_reads_them_through_again(monkeypatch):
    arrays = [each.copy() for each in (INDPTR, INDICES, WEIGHTS)]
    wanted, graph = results(fairfetch.Graph(*arrays)), fairfetch.Graph(*arrays, copy=True)
    for array in arrays:
        array[:] = 0
    monkeypatch.delattr(fairfetch._graphs.csr.Csr, "digest")
    for each in graph, pickle.loads(pickle.dumps(graph)):
        assert_same(results(each), wanted)
        with pytest.raises(ValueError, match="read-only"):
            each.weights[0] = 1


@pytest.mark.parametrize("unit", [5e-324, 1e-310, 1e274])
@pytest.mark.parametrize("length, fanout", [(4, 1), (300, 1), (300, 20)])
def test_only_the_weights_ratios_matter(unit, length, fanout):
    """The heavy edges are always drawn, and leave one draw for the light ones."""
    weights = np.zeros(length)
    weights[:fanout - 1], weights[-3:] = unit * 1e15, np.array([1, 2, 1]) * unit
    edges = star(weights).sample(np.ones(20_000, int), [fanout], rng=1).edges - 5 - length
    assert_distribution(edges[edges >= -3].tolist(), {-3: 1, -2: 2, -1: 1})


def test_a_small_weight_and_a_small_bias_leave_a_way_on():
    graph = from_lists([[1], [2, 3], [], []], [[1], [1e-300, 3e-300], [], []])
    ends = graph.walk(np.zeros(20_000, int), 2, q=1e30, rng=1)[:, 2]
    assert_distribution(ends.tolist(), {2: 1, 3: 3})


def test_neighbors(far):
    matrix = sparse.csr_matrix((np.ones(len(INDICES)), INDICES, INDPTR), (len(DEGREES),) * 2)
    for vertices in np.arange(len(DEGREES)), RANDOM.integers(len(DEGREES), size=900), [19_999] * 3:
        assert_same(far.neighbors(vertices), (matrix[vertices].indices, matrix[vertices].indptr))
    assert_same(far.neighbors([]), ([], [0]))


@pytest.mark.parametrize("threads", [1, 3])
def test_lists_that_take_several_batches(job, threads):
    """A bad entry ends the call while the next batch is under way."""
    vertices = np.tile(np.argsort(DEGREES)[::-1][:400], 12)
    indices = INDICES.copy()
    graph = fairfetch.Graph(INDPTR, job.store("long", indices, replace=True), threads=threads)
    assert_same(graph.neighbors(vertices), LOCAL.neighbors(vertices))
    indices[INDPTR[vertices[0]]] = -5
    graph.indices = job.store("long", indices, replace=True)
    with pytest.raises(IndexError, match="entry -5"):
        graph.neighbors(vertices)


def test_bare_tables_shorter_than_a_line(job):
    for name, values in ("bare-indptr", [0, 1, 3]), ("bare-indices", [1, 0, 1]):
        job.create(name, 3).scatter(0, bytes(values))
    graph = fairfetch.Graph(job.table("bare-indptr", "u1"), job.table("bare-indices", "u1"))
    assert_same(graph.neighbors([1, 0]), ([0, 1, 1], [0, 2, 3]))


def test_a_hub_is_not_read_whole(job):
    """One edge has nearly all of its weight, which defeats drawing until an edge is new."""
    leaves = 1 << 20
    indptr = np.append(0, np.arange(leaves, 2 * leaves + 1))
    indices = np.append(np.arange(1, leaves + 1), np.zeros(leaves)).astype(np.int32)
    weights = np.ones(2 * leaves, np.float32)
    weights[777] = 1e10
    tables = [job.store(f"hub-{i}", array) for i, array in enumerate((indptr, indices, weights))]
    graph = fairfetch.Graph(*tables)
    plain = fairfetch.Graph(*tables[:2])
    for each in graph, plain:
        each.walk([0], 1, q=2)  # Reads all of `indices`, once.
    before = job.stats().fetched_blocks
    assert graph.sample([0] * 20, [10], rng=1).edge_counts == [200]
    assert graph.walk(np.arange(20), 10, 2, 0.5, rng=1)[1:, 1::2].max() == 0
    for each in graph, plain:
        assert each.walk([777], 10, 1e-8, 1, rng=1)[0, 1::2].max() == 0
    assert job.stats().fetched_blocks - before < leaves * 4 // fairfetch.BLOCK_SIZE // 4
    assert_same(graph.neighbors([5, 0]), (np.arange(leaves + 1), [0, 1, leaves + 1]))


def test_a_graph_works_after_pickle_and_fork(far):
    wanted = results(far)
    assert_same(results(pickle.loads(pickle.dumps(far))), wanted)
    if (child := os.fork()) == 0:
        try:
            far.threads = 2
            assert_same(results(far), wanted)
            os._exit(0)
        finally:
            os._exit(1)
    assert os.waitpid(child, 0)[1] == 0


@pytest.mark.parametrize("threads", [1, 3])
def test_a_tables_errors_reach_the_caller(job, threads):
    indices = job.store("doomed", INDICES)
    graph = fairfetch.Graph(INDPTR, indices, threads=threads)
    job.delete("doomed")
    with pytest.raises(fairfetch.Error, match="doomed") as raised:
        graph.walk(np.arange(5000), 3)
    assert raised.value.status == fairfetch.Status.NOT_FOUND
    indices.region.close()
    with pytest.raises(ValueError, match="closed"):
        graph.neighbors([0])
    graph.indices = Indexed(INDICES)
    graph.indices.array = {}
    with pytest.raises(TypeError, match="unhashable"):
        graph.walk(np.arange(5000), 3)


@pytest.mark.timed
@pytest.mark.parametrize("threads", [1, 3])
def test_ctrl_c_ends_a_long_call(request, threads):
    """Every step goes through a whole list, so it would take hours. The timer needs the GIL."""
    graph = from_lists([np.zeros(100_000)], threads=threads)
    # A background job starts without this handler.
    before = signal.signal(signal.SIGINT, signal.default_int_handler)
    request.addfinalizer(lambda: signal.signal(signal.SIGINT, before))
    with pytest.raises(KeyboardInterrupt):
        threading.Timer(0.3, os.kill, (os.getpid(), signal.SIGINT)).start()
        graph.walk(np.zeros(1000, int), 10_000, p=1e20)


@pytest.mark.timed
def test_python_may_end_during_a_call():
    program = """if True:
        import threading, time, numpy as np, fairfetch
        graph = fairfetch.Graph(np.array([0, 1]), np.array([0]), threads=2)
        def walk():
            while True: graph.walk([0] * 1000, 10)
        for _ in range(2): threading.Thread(target=walk, daemon=True).start()
        time.sleep(0.1)
        print("done")"""
    assert output(sys.executable, "-c", program) == "done\n"
