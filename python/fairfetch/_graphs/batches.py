"""Joins a graph's samples with their vertices' features."""

from typing import TYPE_CHECKING, Any, Iterator

from numpy.typing import NDArray

from fairfetch._core.values import require_places
from fairfetch._lookahead.passes import Pass
from fairfetch._lookahead.row_stream import Batch, Found, RowStream
from fairfetch._lookahead.staging import in_background
from fairfetch._tables.kernels import Ids, Rows
from fairfetch.keyed import require_numbered
from fairfetch.table import Table

if TYPE_CHECKING:
    from fairfetch.graph import Sample


def with_features(
    samples: Iterator["Sample"], features: list[Rows], runs_ahead: bool
) -> Iterator[tuple["Sample", list[NDArray[Any]]]]:
    for rows in features:
        require_numbered(rows, "a graph's features")
        require_places(rows, "a graph's features")
    stream = RowStream()

    def plan(sample: "Sample") -> Batch["Sample"]:
        """A table that lacks a row now is left to the batch's turn, by when it may have grown."""
        end = sample.vertices.max(initial=-1) + 1
        lookups: dict[int, tuple[Table, Ids]] = {
            at: (rows, sample.vertices)
            for at, rows in enumerate(features)
            if isinstance(rows, Table) and end <= len(rows)
        }
        return stream.plan(sample, lookups)

    def complete(sample: "Sample", ready: Found) -> tuple["Sample", list[NDArray[Any]]]:
        ids, numbered = sample.vertices, enumerate(features)
        return sample, [ready[at][1] if at in ready else rows[ids] for at, rows in numbered]

    if not runs_ahead:
        return Pass(((sample, {}) for sample in samples), complete)
    return Pass(stream.rows_of(in_background(map(plan, samples))), complete)
