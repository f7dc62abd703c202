"""Graph algorithms as users write them in NumPy, which samples and walks faster than pyg-lib.

They run unchanged wherever the arrays lie. Every vertex has an edge, and its neighbours are sorted.
"""

from typing import Any, Callable, Iterable, NamedTuple

import numpy as np
from arrays import Array

UNREACHED = 100
DAMPING = 0.85
VERTICES_AT_ONCE = 1 << 14

Map = Callable[..., Iterable[Any]]  # Of some threads.


class Csr(NamedTuple):
    """Each is an ndarray or a table. Weights are above 0, and at most 1."""

    indptr: Any
    indices: Any
    weights: Any

    def bounds(self, vertices: Array) -> tuple[Array, Array]:
        """Where their edges start and stop, in one read."""
        both = self.indptr[np.concatenate([vertices, vertices + 1])]
        return both[:len(vertices)], both[len(vertices):]


def ranges(starts: Array, stops: Array) -> Array:
    """The numbers from each start up to its stop, back to back."""
    counts = stops - starts
    numbers = np.repeat(stops - np.cumsum(counts), counts)
    numbers += np.arange(len(numbers))
    return numbers


def _any_edges(low: Array, high: Array, rng: np.random.Generator) -> Array:
    edges: Array = low + (rng.random(len(low)) * (high - low)).astype(np.int64)
    return edges


def _distinct_edges(low: Array, high: Array, fanout: int, rng: np.random.Generator) -> Array:
    """`fanout` rows of edges, with a column for each vertex, by Floyd's algorithm."""
    chosen = np.empty((fanout, len(low)), np.int64)
    for number in range(fanout):
        last = high - fanout + number
        drawn = _any_edges(low, last + 1, rng)
        chosen[number] = np.where((chosen[:number] == drawn).any(0), last, drawn)
    return chosen


def sample(graph: Csr, seeds: Array, fanouts: list[int], rng: np.random.Generator) -> list[Array]:
    """The vertices, and each edge's origin and neighbour among them, and its number."""
    numbers = np.full(len(graph.indptr) - 1, -1, np.int32)
    numbers[seeds] = np.arange(len(seeds))
    vertices, first, hops = seeds, 0, []
    for fanout in fanouts:
        low, high = graph.bounds(vertices[first:])
        few, many = np.flatnonzero(high - low <= fanout), np.flatnonzero(high - low > fanout)
        drawn = _distinct_edges(low[many], high[many], fanout, rng).T.ravel()
        edges = np.concatenate([ranges(low[few], high[few]), drawn])
        origins = np.concatenate([np.repeat(few, (high - low)[few]), np.repeat(many, fanout)])
        reached = graph.indices[edges]
        is_new = np.zeros(len(numbers), bool)
        is_new[reached] = True
        is_new[vertices] = False
        new = np.flatnonzero(is_new)
        numbers[new] = np.arange(len(vertices), len(vertices) + len(new))
        hops.append((first + origins, numbers[reached], edges))
        vertices, first = np.concatenate([vertices, new]), len(vertices)
    return [vertices, *map(np.concatenate, zip(*hops))]


def uniform_walks(graph: Csr, starts: Array, steps: int, rng: np.random.Generator) -> Array:
    walks = np.empty((1 + steps, len(starts)), np.int64)
    walks[0] = starts
    for step in range(steps):
        walks[step + 1] = graph.indices[_any_edges(*graph.bounds(walks[step]), rng)]
    return walks.T


def _has_edges(graph: Csr, sources: Array, targets: Array) -> Array:
    """By binary searches that all take their steps together."""
    found, left = np.zeros(len(sources), bool), np.arange(len(sources))
    low, high = graph.bounds(sources)
    while len(left) > 0:
        middle = (low + high) >> 1
        seen = graph.indices[middle]
        found[left[seen == targets]] = True
        is_above = seen < targets
        low, high = np.where(is_above, middle + 1, low), np.where(is_above, high, middle)
        going = np.flatnonzero((low < high) & (seen != targets))
        left, low, high, targets = left[going], low[going], high[going], targets[going]
    return found


def _passes_bias(graph: Csr, before: Array, to: Array, draws: Array, p: float, q: float) -> Array:
    """node2vec's bias is 1/p back, 1 to a neighbour of the vertex before, and else 1/q.

    Only draws between those last two need the search.
    """
    passes: Array = draws < np.where(to == before, 1 / p, min(1, 1 / q))
    open_cases = np.flatnonzero((to != before) & ~passes & (draws < max(1, 1 / q)))
    is_near = _has_edges(graph, before[open_cases], to[open_cases])
    passes[open_cases] = is_near == (q > 1)
    return passes


def weighted_walks(
    graph: Csr, starts: Array, steps: int, rng: np.random.Generator, p: float = 1, q: float = 1
) -> Array:
    """By rejection, as in KnightKing: each round, every walker proposes one uniform edge."""
    walks = np.empty((len(starts), 1 + steps), np.int64)
    walks[:, 0] = starts
    flat, places = walks.reshape(-1), np.arange(len(starts)) * (1 + steps)
    low, high = graph.bounds(starts)
    while len(places) > 0:
        edges = _any_edges(low, high, rng)
        draws = rng.random(len(places)) / graph.weights[edges]
        moving = np.flatnonzero(draws < 1)
        to = graph.indices[edges[moving]]
        if (p, q) != (1, 1):
            scaled = draws[moving] * max(1, 1 / p, 1 / q)
            passes = places[moving] % (1 + steps) == 0  # The first step has no bias.
            later = np.flatnonzero(~passes)
            before = flat[places[moving[later]] - 1]
            passes[later] = _passes_bias(graph, before, to[later], scaled[later], p, q)
            moving, to = moving[passes], to[passes]
        places[moving] += 1
        flat[places[moving]] = to
        low[moving], high[moving] = graph.bounds(to)
        going = places % (1 + steps) < steps
        places, low, high = places[going], low[going], high[going]
    return walks


def bfs(targets_of: Callable[[Array], Array], count: int, source: int, each: Map) -> Array:
    depths = np.full(count, UNREACHED, np.int8)
    frontier, depth = np.array([source]), 0

    def visit(start: int) -> None:
        is_seen[targets_of(frontier[start:start + VERTICES_AT_ONCE])] = True

    while len(frontier) > 0:
        depths[frontier] = depth
        is_seen = np.zeros(len(depths), bool)
        list(each(visit, range(0, len(frontier), VERTICES_AT_ONCE)))
        frontier, depth = np.flatnonzero(is_seen & (depths == UNREACHED)), depth + 1
    return depths


def pagerank(graph: Csr, iterations: int, each: Map) -> Array:
    """Unweighted. Every edge has its reverse, so each vertex can pull from its neighbours."""
    count = len(graph.indptr) - 1
    ranks = np.full(count, 1 / count, np.float32)

    def pull(start: int) -> None:
        bounds = graph.indptr[start:start + VERTICES_AT_ONCE + 1]
        pulled = shares.take(graph.indices[bounds[0]:bounds[-1]])
        ranks[start:start + VERTICES_AT_ONCE] = np.add.reduceat(pulled, bounds[:-1] - bounds[0])

    for _ in range(iterations):
        shares = ranks / np.diff(graph.indptr[:]).astype(np.float32)
        list(each(pull, range(0, count, VERTICES_AT_ONCE)))
        ranks = (1 - DAMPING) / count + DAMPING * ranks
    return ranks
