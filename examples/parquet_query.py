"""Reads a Parquet file in far memory with pyarrow, and queries it with DuckDB. Needs fsspec too.

    fairfetch put sales.parquet sales.parquet --seal
    python3 parquet_query.py sales.parquet "select city, sum(price) from data group by city"
"""

import sys

import duckdb
import fsspec
import pyarrow.parquet


def main(region: str, query: str) -> None:
    url = f"fairfetch://{region}"
    with fsspec.open(url) as file:
        print("columns:", *pyarrow.parquet.read_schema(file).names)

    database = duckdb.connect()
    database.register_filesystem(fsspec.filesystem("fairfetch"))
    database.read_parquet(url).create_view("data")
    for row in database.sql(query).fetchall():
        print(*row)


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit("usage: parquet_query.py REGION QUERY")
    main(*sys.argv[1:])
