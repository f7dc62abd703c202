"""Neighbour samples and random walks over a CSR graph."""

import operator
from typing import NamedTuple, Sequence, Union

import numpy as np
from numpy.typing import ArrayLike

from ._abi import unsigned
from ._kernels import Ids, Rows, checked_ids, choose_edges, number_ids

Seed = Union[int, np.random.Generator, None]

_BOTH_ENDS = np.arange(2)


class Sample(NamedTuple):
    """Edge i, at indices[edges[i]], leads from vertices[origins[i]] to vertices[neighbors[i]]."""

    vertices: Ids  # The seeds, and then those that each hop reached first.
    origins: Ids
    neighbors: Ids
    edges: Ids
    vertex_counts: list[int]  # Of the seeds, and then for each hop.
    edge_counts: list[int]  # For each hop.


class Graph:
    """The neighbours of vertex v are indices[indptr[v]:indptr[v + 1]], as in SciPy.

    Each of the two is a table or an ndarray. A hop or a step reads one batch from each. The same
    `rng`, which is a seed or a NumPy generator, gives the same result wherever they lie.
    """

    def __init__(self, indptr: Rows, indices: Rows) -> None:
        for name, array in ("indptr", indptr), ("indices", indices):
            if len(array.shape) != 1 or array.dtype.kind not in "iu":
                found = f"{array.dtype}{list(array.shape)}"
                raise TypeError(f"{name} must be one axis of integers, not {found}")
        self.indptr, self.indices = indptr, indices
        self.vertex_count, self.edge_count = indptr.shape[0] - 1, indices.shape[0]
        if self.vertex_count < 0 or indptr[[0, self.vertex_count]].tolist() != [0, self.edge_count]:
            raise ValueError(f"indptr must run from 0 to the length of indices, {self.edge_count}")

    def sample(
        self, seeds: ArrayLike, fanouts: Sequence[int], *, replace: bool = False, rng: Seed = None
    ) -> Sample:
        """Draws up to fanouts[0] edges of each seed, then fanouts[1] of each new vertex, and so on.

        A fanout of -1 takes every edge. With `replace`, an edge may be drawn more than once.
        """
        generator = np.random.default_rng(rng)
        vertices = self._vertices(seeds)
        none = np.empty(0, np.int64)
        hops, vertex_counts, first = [(none, none, none)], [len(vertices)], 0
        for fanout in fanouts:
            counts, edges = self._choose(vertices[first:], fanout, replace, generator)
            origins = np.repeat(np.arange(first, len(vertices)), counts)
            first = len(vertices)
            vertices, neighbors = number_ids(self._follow(edges), vertices)
            hops.append((origins, neighbors, edges))
            vertex_counts.append(len(vertices) - first)
        origins, neighbors, edges = (np.concatenate(parts) for parts in zip(*hops))
        edge_counts = [len(hop[0]) for hop in hops[1:]]
        return Sample(vertices, origins, neighbors, edges, vertex_counts, edge_counts)

    def walk(self, starts: ArrayLike, steps: int, *, rng: Seed = None) -> Ids:
        """A row of 1 + steps vertices for each start. A walker with no edge to take stays."""
        generator = np.random.default_rng(rng)
        here = self._vertices(starts).copy()
        walks = np.empty((len(here), 1 + unsigned("steps", steps, 31)), np.int64)
        walks[:, 0] = here
        for step in range(1, 1 + steps):
            counts, edges = self._choose(here, 1, True, generator)
            here[counts > 0] = self._follow(edges)
            walks[:, step] = here
        return walks

    def _vertices(self, given: ArrayLike) -> Ids:
        vertices = checked_ids(given, self.vertex_count, "vertex")
        if vertices.ndim != 1:
            raise ValueError(f"vertices must have one axis, not {vertices.ndim}")
        return vertices

    def _choose(
        self, vertices: Ids, fanout: int, replace: bool, generator: np.random.Generator
    ) -> tuple[Ids, Ids]:
        """How many edges of each vertex were drawn, and which."""
        if not -1 <= operator.index(fanout) < 1 << 31:
            raise ValueError(f"a fanout must be from -1 to {(1 << 31) - 1}, not {fanout}")
        entries = self.indptr[vertices[:, None] + _BOTH_ENDS]
        bounds = checked_ids(entries, self.edge_count + 1, "indptr's entry")
        counts = bounds[:, 1] - bounds[:, 0]
        if counts.min(initial=0) < 0:
            raise ValueError(f"indptr falls after vertex {vertices[counts.argmin()]}")
        if fanout >= 0:
            counts = np.sign(counts) * fanout if replace else np.minimum(counts, fanout)
        seed = int(generator.integers(1 << 63))
        return counts, choose_edges(bounds, counts, replace and fanout >= 0, seed)

    def _follow(self, edges: Ids) -> Ids:
        return checked_ids(self.indices[edges], self.vertex_count, "indices' entry")
