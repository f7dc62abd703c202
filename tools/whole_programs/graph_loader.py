"""Loads the features of the graph's samples, in the same way from every store."""

from concurrent.futures import ThreadPoolExecutor
from typing import Any, Callable, Iterator, Sequence

import numpy as np
from arrays import Array, one_ahead
from graph_checks import Sample, feature_sum

Reader = Callable[[Array, Array], Any]  # Takes vertices, and the room for their rows.


class Loader:
    """Each reader has a thread, and reads a part of each batch into a lasting buffer."""

    def __init__(self, readers: Sequence[Reader], like: Array) -> None:
        self._readers, self._threads = readers, ThreadPoolExecutor(len(readers) + 1)
        self._buffers = [np.empty_like(like) for _ in range(3)]
        self._last = np.empty(0, np.int64)
        self._places = np.full(len(like), -1, np.int32)  # Of the last batch's vertices, in it.

    def samples(
        self, draw: Callable[[Array], Any], seeds: list[Array], *, has_links: bool
    ) -> Iterator[Sample]:
        """Draws them on a thread of its own. Behind a link, it also reads a batch ahead."""
        with ThreadPoolExecutor(1) as drawer, self._threads:
            drawn = drawer.map(draw, seeds)
            loaded = one_ahead(self._reuse, drawn) if has_links else map(self._read_all, drawn)
            for (vertices, origins, neighbors, edges, *_), rows in loaded:
                yield Sample(vertices, origins, neighbors, edges, feature_sum(rows))

    def _in_parts(self, works: Sequence[Reader], *both: Array) -> None:
        parts = (np.array_split(each, len(works)) for each in both)
        list(self._threads.map(lambda work, *own: work(*own), works, *parts))

    def _read(self, vertices: Array) -> Array:
        rows = self._buffers[2][:len(vertices)]
        self._in_parts(self._readers, vertices, rows)
        return rows

    def _read_all(self, drawn: Any) -> tuple[Any, Array]:
        return drawn, self._read(drawn[0])

    def _reuse(self, drawn: Any) -> tuple[Any, Array]:
        """Copies the rows that the last batch also had, while it reads the others."""
        vertices, (last_rows, rows, _) = drawn[0], self._buffers
        self._buffers[:2] = rows, last_rows
        rows, places = rows[:len(vertices)], self._places[vertices]
        copying = self._threads.submit(lambda: last_rows.take(places, 0, rows, "clip"))
        new = np.flatnonzero(places < 0)
        fetched = self._read(vertices[new])
        copying.result()
        self._in_parts([rows.__setitem__] * len(self._readers), new, fetched)
        self._places[self._last] = -1
        self._places[vertices], self._last = np.arange(len(vertices)), vertices
        return drawn, rows
