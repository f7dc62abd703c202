"""Checks the graph program's results by what they mean, since each sampler draws differently."""

from typing import NamedTuple, Sequence

import numpy as np
from arrays import Array
from graph_kernels import DAMPING, UNREACHED, Csr, ranges
from program import require

STEPS_WEIGHED = 100_000
MOST_DEGREE_WEIGHED = 64
SIGMAS = 6


class Sample(NamedTuple):
    """Edge i, at indices[edges[i]], leads from vertices[origins[i]] to vertices[neighbors[i]]."""

    vertices: Array  # The seeds come first.
    origins: Array
    neighbors: Array
    edges: Array
    feature_sum: int


class Bias(NamedTuple):
    is_weighted: bool
    p: float = 1
    q: float = 1


def feature_sum(features: Array) -> int:
    """Stands in for a model: it reads each byte, and depends on the order of the rows."""
    words = features.view(np.uint64)
    return int(words.sum()) + int(words[:, 0] @ np.arange(len(words), dtype=np.uint64))


class Checker:
    def __init__(self, graph: Csr, features: Array, pairs: Array) -> None:
        """`pairs` has each edge's source times 2^32, plus its target."""
        self._graph, self._features, self._pairs = graph, features, pairs
        self._degrees = np.diff(graph.indptr)

    def _find(self, sources: Array, targets: Array) -> tuple[Array, Array]:
        """Whether each pair is an edge, and which."""
        wanted = sources.astype(np.int64) << 32 | targets
        order, edges = np.argsort(wanted), np.empty(len(wanted), np.int64)
        edges[order] = np.searchsorted(self._pairs[:-1], wanted[order])  # Faster in order.
        return self._pairs[edges] == wanted, edges

    def sample(self, sample: Sample, seeds: Array, fanouts: Sequence[int]) -> None:
        vertices = sample.vertices.astype(np.int64)
        require(np.array_equal(vertices[:len(seeds)], seeds), "a sample has other seeds")
        require(np.diff(np.sort(vertices)).all(), "a sample has a vertex twice")
        require(np.diff(np.sort(sample.edges)).all(), "a sample has an edge twice")
        pairs = vertices[sample.origins] << 32 | vertices[sample.neighbors]
        require(np.array_equal(self._pairs[sample.edges], pairs), "a sample has a false edge")
        drawn, first, end = np.bincount(sample.origins, minlength=len(vertices)), 0, len(seeds)
        for fanout in fanouts:
            due = np.minimum(self._degrees[vertices[first:end]], fanout)
            require(np.array_equal(drawn[first:end], due), "a vertex has the wrong number of edges")
            first, end = end, max(end, sample.neighbors[sample.origins < end].max() + 1)
        require(end == len(vertices), "a sample has a vertex that no edge reached")
        low, high = self._graph.bounds(vertices[sample.origins])
        lean = np.mean((sample.edges - low + 0.5) / (high - low)) - 0.5
        is_even = abs(lean) <= SIGMAS / np.sqrt(12 * len(low))
        require(is_even, "a sample leans to one end of the lists")
        require(feature_sum(self._features[vertices]) == sample.feature_sum, "features differ")

    def walks(self, walks: Array, starts: Array, steps: int, bias: Bias) -> None:
        require(walks.shape == (len(starts), 1 + steps), "walks have the wrong shape")
        require(np.array_equal(walks[:, 0], starts), "walks have other starts")
        is_edge, edges = self._find(walks[:, :-1].ravel(), walks[:, 1:].ravel())
        require(is_edge.all(), "a walk takes a false edge")
        before, here = walks[:, :-2].ravel(), walks[:, 1:-1].ravel()
        taken = edges.reshape(-1, steps)[:, 1:].ravel()
        chosen = np.flatnonzero(self._degrees[here] <= MOST_DEGREE_WEIGHED)[:STEPS_WEIGHED]
        self._weigh(before[chosen], here[chosen], taken[chosen], bias)

    def _weigh(self, before: Array, here: Array, taken: Array, bias: Bias) -> None:
        """Compares three sums over the steps with what each step's exact chances predict."""
        edges, degrees = ranges(*self._graph.bounds(here)), self._degrees[here]
        step = np.repeat(np.arange(len(here)), degrees)
        weights, to = self._graph.weights[edges], self._graph.indices[edges]
        is_back = to == before[step]
        is_near = self._find(before[step], to)[0] & ~is_back
        chances = np.select([is_back, is_near], [1 / bias.p, 1], 1 / bias.q)
        chances *= weights if bias.is_weighted else 1
        chances /= np.bincount(step, chances)[step]
        for name, values in ("weights", weights), ("returns", is_back), ("near steps", is_near):
            means = np.bincount(step, chances * values)
            spread = np.sqrt(np.sum(chances * np.square(values - means[step])))
            found, due = values[edges == taken[step]].sum(dtype=float), means.sum()
            is_right = abs(found - due) <= SIGMAS * (spread + 1)
            require(is_right, f"the walks' {name} come to {found:.0f}, and not about {due:.0f}")

    def bfs(self, depths: Array, source: int) -> None:
        nearest = np.minimum.reduceat(depths[self._graph.indices], self._graph.indptr[:-1])
        due = np.minimum(nearest + 1, UNREACHED)
        due[source] = 0
        require(np.array_equal(depths, due), "a depth is not 1 more than the nearest neighbour's")

    def pagerank(self, iterations: int) -> Array:
        """The right ranks, by pushing where the program pulls."""
        count = len(self._degrees)
        ranks: Array = np.full(count, 1 / count)
        for _ in range(iterations):
            shares = np.repeat(ranks / self._degrees, self._degrees)
            ranks = (1 - DAMPING) / count + DAMPING * np.bincount(self._graph.indices, shares)
        return ranks
