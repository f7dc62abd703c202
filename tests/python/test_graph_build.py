"""A built graph holds its edge list, appears whole or not at all, and keeps its format."""

import json
import re
import signal
import struct
import sys
import time

import numpy as np
import pytest
from harness import FAIRFETCH, attempt, output, python_blocks

import fairfetch
from fairfetch import Graph
from fairfetch._graphs import graph_build as _graph_build

RANDOM = np.random.default_rng(1)


@pytest.fixture
def job(monkeypatch):
    monkeypatch.setattr(_graph_build, "_RUN_BLOCKS", 4)  # So that small lists have many runs.
    with fairfetch.Job(local_bytes=256 << 10) as job:
        yield job
        for region in job.regions():
            job.delete(region.name)


def in_chunks(*columns):
    cuts = np.sort(RANDOM.integers(len(columns[0]) + 1, size=20))
    return zip(*(np.split(column, [0, *cuts]) for column in columns))


def await_regions(names):
    """Hidden and private ones are listed too."""
    for _ in range(600):
        listed = json.loads(output(FAIRFETCH, "region", "list", "--json"))
        if (found := [region["name"] for region in listed]) == names:
            break
        time.sleep(0.1)
    assert found == names


SOURCES = {
    "power law": np.minimum(RANDOM.pareto(0.5, 60_001), 4999).astype(np.int32),
    "rising, with gaps": np.arange(20_480, dtype=np.uint64) // 7 * 3 + 9000,
    "falling": np.arange(9000, dtype=np.int16)[::-1],
    "one hub": np.full(30_000, 3, np.uint8),
    "one edge": np.array([2]),
}


@pytest.mark.parametrize("weight_dtype", [None, "f4", "f8", "i8"])
@pytest.mark.parametrize("shape", SOURCES)
def test_a_graph_has_its_edges(job, shape, weight_dtype):
    sources = SOURCES[shape]
    columns = [sources, RANDOM.integers(2 if shape == "one hub" else 6000, size=len(sources))]
    if weight_dtype:
        columns.append((RANDOM.random(len(sources)) * 9).astype(weight_dtype))
    built = Graph.from_edges(job, "graph", in_chunks(*columns))
    count = int(max(columns[0].max(), columns[1].max())) + 1
    order = np.lexsort(columns[::-1])
    with fairfetch.Job(node=1) as other:
        graph = Graph.open(other, "graph")
        assert np.array_equal(graph.indptr, np.searchsorted(sources[order], np.arange(count + 1)))
        assert np.array_equal(graph.indices, columns[1][order])
        arrays = [graph.indptr[:], graph.indices[:]]
        if weight_dtype:
            arrays.append(graph.weights[:])
            assert graph.weights.dtype == ("f8" if weight_dtype == "f8" else "f4")
            found = arrays[2][np.lexsort((arrays[2], arrays[1], sources[order]))]
            assert np.array_equal(found, columns[2][order])
        else:
            assert graph.weights is None
        starts, local = sources[::50], Graph(*arrays)
        for each in built, graph:
            assert np.array_equal(each.walk(starts, 3, 2, 0.5, 1), local.walk(starts, 3, 2, 0.5, 1))
            edges = each.sample(starts, [3], rng=1).edges
            assert np.array_equal(edges, local.sample(starts, [3], rng=1).edges)


def test_graphs_without_edges(job):
    assert Graph.from_edges(job, "none", []).vertex_count == 0
    graph = Graph.from_edges(job, "few", [([], [], [])], vertex_count=3)
    assert graph.walk([2], 2, q=2).tolist() == [[2, 2, 2]] and len(graph.weights) == 0


def failing():
    yield np.arange(5000), np.arange(5000)
    raise KeyboardInterrupt


@pytest.mark.parametrize(
    "last, error, message",
    [
        (([1, -2], [3, 4], [1, 1]), ValueError, r"5001 \(row 1 of chunk 1\), from -2 to 4, .* so"),
        (([1], [9000], [1]), ValueError, "edge 5000 .* target 9000, which is not from 0 to 8999"),
        (([1], np.array([1 << 63], "u8"), [1]), ValueError, "target 9223372036854775808"),
        (([1, 2], [3, 4], [1, np.nan]), ValueError, "edge 5001 .* weight nan"),
        (([1, 2], [3, 4], np.array([1, np.inf], "f4")), ValueError, "edge 5001 .* weight inf"),
        (([1], [3], [-1]), ValueError, "edge 5000 .* weight -1"),
        (([1.0], [3], [1]), TypeError, "the sources of chunk 1 must be one axis of integers"),
        (([1], [3, 4], [1]), ValueError, "chunk 1 has 1 sources and 2 targets"),
        (([1], [3]), ValueError, "only one has weights"),
        (([1], [3], np.ma.masked_all(1)), TypeError, "its mask"),
        (7, ValueError, "chunk 1 is not"),
    ],
)
def test_a_bad_edge_is_named_and_nothing_is_left(job, last, error, message):
    with pytest.raises(error, match=message):
        Graph.from_edges(job, "graph", [[np.arange(5000)] * 3, last], vertex_count=9000)
    await_regions([])


def test_the_name_changes_hands_last(job):
    old = Graph.from_edges(job, "graph", [([0], [1])])
    chunks = failing()
    with pytest.raises(fairfetch.Error, match="graph") as raised:
        Graph.from_edges(job, "graph", chunks)
    assert raised.value.status == fairfetch.Status.EXISTS
    with pytest.raises(KeyboardInterrupt):  # So it has not been spent.
        Graph.from_edges(job, "graph", chunks, replace=True)
    await_regions(["graph"])
    reports = {}

    def watch(stage, done, total):
        reports[stage] = done, total
        assert Graph.open(job, "graph").edge_count == 1

    Graph.from_edges(job, "graph", [[np.arange(5000)] * 3], replace=True, progress=watch)
    assert list(reports.values()) == [(5000, None), (5000, 5000), (5000, 5000)]
    assert Graph.open(job, "graph").edge_count == 5000 and old.walk([0], 1).tolist() == [[0, 1]]


@pytest.mark.timed
@pytest.mark.parametrize("stage", ["reading", "merging", "summing weights"])
def test_a_killed_build_leaves_nothing(stage):
    program = f"""if True:
        import os, numpy as np, fairfetch
        def die(stage, done, total):
            if stage == {stage!r}: os.kill(os.getpid(), 9)
        chunk = [np.arange(300_000)] * 3
        fairfetch.Graph.from_edges(fairfetch.Job(), "graph", [chunk], progress=die)"""
    assert attempt(sys.executable, "-c", program).returncode == -signal.SIGKILL
    await_regions([])


def test_memory_is_bounded_and_progress_is_shown(job):
    """The list takes 160 MB as it is given, and half of it is one vertex's."""
    program = """if True:
        import time, numpy as np, fairfetch
        def chunks(random=np.random.default_rng(1)):
            time.sleep(1)
            for i in range(200):
                ends = random.integers(1000, size=(2, 40_000))
                yield ends[0] * (i % 2), ends[1], random.random(40_000, np.float32)
        job = fairfetch.Job(local_bytes=1 << 20)
        def peak():
            return int(open("/proc/self/status").read().partition("VmHWM:")[2].split()[0]) << 10
        before = peak()
        print(fairfetch.Graph.from_edges(job, "graph", chunks()).edge_count, peak() - before)"""
    result = attempt(sys.executable, "-c", program)
    edges, grown_bytes = map(int, result.stdout.split())
    assert edges == 8_000_000 and grown_bytes < 32 << 20
    assert re.match(r"graph: reading, [\d,]+ edges\n", result.stderr)


def format_1():
    """Written from the format's text. Vertex 0 has 40 edges to 1, and that has one to each."""
    parts = [
        struct.pack("<8sIHHQQ", b"\x93FFGRAPH", 1, 4, 4, 2, 42),
        struct.pack("<3q", 0, 40, 42),
        struct.pack("<42i", *[1] * 40, 0, 1),
        struct.pack("<42f", *[1] * 40, 5, 0),
    ]
    return b"".join(part.ljust(4096, b"\0") for part in parts) + struct.pack("<2d", 0, 0.8)


def format_2():
    parts = [
        b"\x93FFGRAPH" + struct.pack("<IHHQQ??", 2, 4, 4, 2, 2, False, True),
        struct.pack("<3q", 0, 1, 2),
        struct.pack("<2i", 1, 0),
    ]
    return b"".join(part.ljust(4096, b"\0") for part in parts) + struct.pack("<2i", 1, 0)


@pytest.mark.parametrize("chunks", [([0, 1], [1, 0]), np.ones((2, 9), int), [(0, 1), (1, 2)]])
def test_columns_that_are_given_in_place_of_chunks_are_refused_with_the_remedy(job, chunks):
    with pytest.raises(ValueError, match=r"as in \[\(sources, targets\)\]"):
        Graph.from_edges(job, "columns", chunks)


def test_the_stored_format(job, tmp_path):
    def opened(content):
        (tmp_path / "file").write_bytes(content)
        output(FAIRFETCH, "put", "copy", tmp_path / "file", "--seal")
        return Graph.open(job, "copy")

    assert opened(format_1()).walk([0], 3).tolist() == [[0, 1, 0, 1]]
    Graph.from_edges(job, "graph", [([1, 1] + [0] * 40, [1, 0] + [1] * 40, [0, 5] + [1] * 40)])
    output(FAIRFETCH, "get", "graph", tmp_path / "built")
    assert (tmp_path / "built").read_bytes() == format_1()
    assert opened(format_2()).neighbors([0, 1])[0].tolist() == [1, 0]
    Graph.from_edge_index(job, "by destination", [[0, 1], [1, 0]])
    output(FAIRFETCH, "get", "by destination", tmp_path / "built")
    assert (tmp_path / "built").read_bytes() == format_2()
    for content, message in [
        (b"short", "is not a graph"),
        (format_1()[:-8], "cut short"),
        (format_1().replace(b"GRAPH\1", b"GRAPH\3"), "format 3, which needs a later release"),
    ]:
        with pytest.raises(ValueError, match=message):
            opened(content)


def test_the_guides_code(job, tmp_path):
    """test_pyg.py runs the part that needs PyG."""
    program = "".join(block for block in python_blocks("graphs.md") if "fairfetch.pyg" not in block)
    reached, *batches = output(sys.executable, "-c", program, cwd=tmp_path).splitlines()
    assert reached == "100000 vertices reached"
    assert len(batches) == 10 and all(line.endswith(", 64)") for line in batches)


@pytest.mark.parametrize("method", ["write", "scatter"])
def test_a_build_outlasts_a_write_in_doubt(job, monkeypatch, method):
    def in_doubt(*_):
        monkeypatch.undo()
        failures.append(method)
        raise fairfetch.Error(fairfetch.Status.WRITE_UNKNOWN, "the agent has gone")

    failures, edges = [], (np.array([2, 0, 1, 0]), np.array([0, 2, 1, 1]))
    monkeypatch.setattr(fairfetch.Region, method, in_doubt)
    graph = fairfetch.Graph.from_edges(job, f"doubted-{method}", [edges], progress=False)
    assert failures and graph.indices[:].tolist() == [1, 2, 1, 0]


@pytest.mark.parametrize("p", [1, 0.25])
def test_weighted_draws_that_fill_many_batches_are_those_of_local_arrays(job, p):
    random, starts = np.random.default_rng(1), np.arange(2000).repeat(8)
    edges = (*random.integers(2000, size=(2, 200_000)), random.random(200_000))
    far = fairfetch.Graph.from_edges(job, f"batches-{p}", [edges], progress=False)
    local = fairfetch.Graph(far.indptr[:], far.indices[:], far.weights[:])
    assert (far.walk(starts, 8, p=p, rng=1) == local.walk(starts, 8, p=p, rng=1)).all()
