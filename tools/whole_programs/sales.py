"""The columnar program's data, two years of sales in Parquet files, and its queries' answers."""

import collections
import fnmatch
import itertools
import os
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import Any, Literal, NamedTuple

import numpy as np
import pyarrow
import pyarrow.parquet
from arrays import Array, popular_ids
from program import Settings
from timing import FORK

QUARTERS = [f"{year}-{quarter}" for year in (2025, 2026) for quarter in (1, 2, 3, 4)]
FILES_IN_QUARTER = 32
FILE_ROWS = 200_000
GROUP_ROWS = 100_000
CUSTOMERS = 1_000_000
PRODUCTS = 100_000
SEGMENTS = 20
MOST_QUANTITY = 50
CUSTOMERS_FILE = "customers.parquet"
WRITTEN_COLUMNS = ["id", "customer", "price", "reference"]
READ_COLUMNS = {
    "scan": ["quantity", "price", "cost"],
    "join": ["customer", "price", "segment"],
    "point": WRITTEN_COLUMNS,
    "write": ["quantity", *WRITTEN_COLUMNS],
}

Answer = list[tuple[int, ...]]  # Sorted rows.


class Query(NamedTuple):
    """Over the files that match `pattern`.

    scan   sums `price` and `cost` for each `quantity`
    join   sums `price` for each `segment` of the customers
    point  gives the `WRITTEN_COLUMNS` of the sale with this `id`
    write  stores those of all sales of the greatest quantity, as a new file
    """

    kind: Literal["scan", "join", "point", "write"]
    pattern: str
    id: int = 0


def _sums(keys: Array, *columns: Array) -> "collections.Counter[Any]":
    """By key and the column's number."""
    return collections.Counter({
        (int(key), number): int(total)
        for number, column in enumerate(columns)
        for key, total in enumerate(np.bincount(keys, column))
        if total > 0
    })


class Sales:
    """Recent quarters are asked for most, as on a dashboard."""

    def __init__(self, settings: Settings, folder: Path) -> None:
        self._settings, self.folder = settings, folder
        parts = range(settings.scaled(FILES_IN_QUARTER))
        self.files = [f"sales-{each}-{part:03}.parquet" for each in QUARTERS for part in parts]
        self._file_rows = settings.scaled(FILE_ROWS * FILES_IN_QUARTER, 1000) // len(parts)
        rng = settings.rng(0)
        self._segments = rng.integers(SEGMENTS, size=settings.scaled(CUSTOMERS, 1000))
        self.queries = [each for at in range(settings.rounds) for each in self._round(at, rng)]
        folder.mkdir()
        # Arrow's threads would not survive a fork, so the parent must never start them.
        with ProcessPoolExecutor(len(os.sched_getaffinity(0)), FORK) as processes:
            processes.submit(self._write_customers).result()
            found = list(processes.map(self._write_sales, range(len(self.files)), chunksize=8))
        self.answers = [self._merged(*each) for each in zip(self.queries, zip(*found))]

    def _round(self, number: int, rng: np.random.Generator) -> list[Query]:
        """Each goes back one quarter more, and looks up other sales."""
        newest = QUARTERS[-1 - number % len(QUARTERS)]
        everything, year, quarter = "sales-*", f"sales-{newest[:4]}-*", f"sales-{newest}-*"
        return [
            *(Query("scan", pattern) for pattern in (everything, year, quarter, quarter)),
            *(Query("join", pattern) for pattern in (year, quarter)),
            *(Query("point", everything, int(id)) for id in rng.integers(self._rows, size=3)),
            Query("write", quarter),
        ]

    @property
    def _rows(self) -> int:
        return self._file_rows * len(self.files)

    def matching(self, pattern: str) -> list[str]:
        return fnmatch.filter(self.files + [CUSTOMERS_FILE], pattern)

    def chunks(self, query: Query) -> dict[tuple[str, int, str], int]:
        """The bytes of each column chunk that it needs, by file, row group and column."""
        names, found = self.matching(query.pattern), {}
        if query.kind == "join":
            names.append(CUSTOMERS_FILE)
        elif query.kind == "point":
            names = [self.files[query.id // self._file_rows]]
        for name in names:
            footer = pyarrow.parquet.read_metadata(self.folder / name)
            groups = range(footer.num_row_groups)
            if query.kind == "point":
                groups = groups[query.id % self._file_rows // GROUP_ROWS:][:1]
            for group, column in itertools.product(groups, range(footer.num_columns)):
                chunk = footer.row_group(group).column(column)
                if chunk.path_in_schema in READ_COLUMNS[query.kind]:
                    found[name, group, chunk.path_in_schema] = chunk.total_compressed_size
        return found

    def _write(self, name: str, columns: dict[str, Array]) -> None:
        pyarrow.parquet.write_table(
            pyarrow.table(columns), self.folder / name, GROUP_ROWS, use_dictionary=["quantity"]
        )

    def _write_customers(self) -> None:
        numbers = np.arange(len(self._segments), dtype=np.int32)
        self._write(CUSTOMERS_FILE, {"customer": numbers, "segment": self._segments})

    def _write_sales(self, number: int) -> list[Any]:
        """Gives the file's part of each answer."""
        rng, rows, name = self._settings.rng(1, number), self._file_rows, self.files[number]
        columns = {
            "id": np.arange(number * rows, (number + 1) * rows),
            "customer": popular_ids(rng, len(self._segments), rows).astype(np.int32),
            "product": popular_ids(rng, PRODUCTS, rows).astype(np.int32),
            "quantity": rng.integers(1, MOST_QUANTITY + 1, rows, np.int32),
            "price": rng.integers(100, 10_000_000, rows),
            "cost": rng.integers(100, 10_000_000, rows),
            "reference": rng.integers(1 << 62, size=rows),
        }
        self._write(name, columns)
        asked = (query if fnmatch.fnmatch(name, query.pattern) else None for query in self.queries)
        return [query and self._part_of_answer(query, columns) for query in asked]

    def _part_of_answer(self, query: Query, columns: dict[str, Array]) -> Any:
        if query.kind == "scan":
            return _sums(columns["quantity"], columns["price"], columns["cost"])
        if query.kind == "join":
            return _sums(self._segments[columns["customer"]], columns["price"])
        is_point = query.kind == "point"
        kept = columns["id"] == query.id if is_point else columns["quantity"] == MOST_QUANTITY
        return list(zip(*(columns[name][kept].tolist() for name in WRITTEN_COLUMNS)))

    @staticmethod
    def _merged(query: Query, parts: tuple[Any, ...]) -> Answer:
        if query.kind in ("point", "write"):
            return sorted(row for part in parts for row in part or ())
        totals: "collections.Counter[Any]" = sum(filter(None, parts), collections.Counter())
        keys, numbers = (sorted(set(each)) for each in zip(*totals))
        return [(key, *(totals[key, number] for number in numbers)) for key in keys]
