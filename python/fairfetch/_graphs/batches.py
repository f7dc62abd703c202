"""Joins a graph's samples with their vertices' features."""

from typing import TYPE_CHECKING, Any, Iterator

from numpy.typing import NDArray

from fairfetch._lookahead.row_stream import Batch, Found, RowStream
from fairfetch._lookahead.staging import in_background
from fairfetch._tables.kernels import Rows, checked_ids
from fairfetch.keyed import require_numbered
from fairfetch.table import Table

if TYPE_CHECKING:
    from fairfetch.graph import Sample


def with_features(
    samples: Iterator["Sample"], features: list[Rows], runs_ahead: bool
) -> Iterator[tuple["Sample", list[NDArray[Any]]]]:
    for rows in features:
        require_numbered(rows, "a graph's features")
    stream = RowStream()

    def plan(sample: "Sample") -> Batch["Sample"]:
        tables = {at: rows for at, rows in enumerate(features) if isinstance(rows, Table)}
        for table in tables.values():
            checked_ids(sample.vertices, len(table), "vertex")
        return stream.plan(sample, {at: (table, sample.vertices) for at, table in tables.items()})

    def complete(sample: "Sample", ready: Found) -> tuple["Sample", list[NDArray[Any]]]:
        ids, numbered = sample.vertices, enumerate(features)
        return sample, [ready[at][1] if at in ready else rows[ids] for at, rows in numbered]

    if not runs_ahead:
        return (complete(sample, {}) for sample in samples)
    return (complete(*each) for each in stream.rows_of(in_background(map(plan, samples))))
