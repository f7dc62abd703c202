"""Copies of tables that are made at the servers, and the steps that such a copy never divides."""

import contextlib
import ctypes
from collections.abc import Iterable, Iterator, Mapping
from typing import TYPE_CHECKING, Any

from ._abi import BLOCK_SIZE, Rows, check, lib, text

if TYPE_CHECKING:
    from .job import Job
    from .region import Region
    from .table import Table


def snapshot(
    job: "Job", tables: Mapping[str, "Table"], writable: bool, replace: bool
) -> list["Table"]:
    if not isinstance(tables, Mapping):
        raise TypeError("give a dict that has each new name with the table that it is to copy")
    for name, table in tables.items():
        if not isinstance(name, str) or not isinstance(table, Rows):
            kinds = f"{type(name).__name__}: {type(table).__name__}"
            raise TypeError(f"a snapshot takes {{str: Table}}, not {{{kinds}}}")
        if table.region._handle.owner is not job._handle:
            raise ValueError(f"{table!r} belongs to another job")
        if writable:
            _require_whole_rows(table)
    handles = [table.region._handle for table in tables.values()]
    sources = (ctypes.c_void_p * len(handles))(*(handle.address for handle in handles))
    options = (ctypes.c_int * 2)(bool(writable), bool(replace))

    def take(_: object, names: Any, count: int, copies: Any, __: object) -> int:
        return int(lib.ff_snapshot(sources, names, count, options, copies))

    regions = job._open_many(take, (ctypes.c_char_p * len(tables))(*map(text, tables)))
    return list(map(_open_copy, tables.values(), regions))


def _require_whole_rows(table: "Table") -> None:
    layout, region = table._layout, table.region
    if table.shape[0] is None and region.block_bytes % layout.row_bytes != 0:  # It is keyed.
        raise ValueError(f"{table!r} has rows that span blocks: `put` its file without --seal")
    if not layout.torn_rows and layout.spans_blocks(region.first_block_bytes, region.block_bytes):
        raise ValueError(
            f"{table!r} has rows that span blocks, so a copy's could be left half written: "
            "copy it with store(writable=True), or open it with torn_rows=True"
        )


def _open_copy(table: "Table", region: "Region") -> "Table":
    """Only its own header has the length that a table had at that moment, and lets it grow."""
    layout = table._layout
    if layout.offset == BLOCK_SIZE and (layout.grows or region.kind != "sealed"):
        whole = type(table)(region, torn_rows=layout.torn_rows)
        if layout.grows or whole.shape == table.shape:
            return whole
    return table._laid_out(region, layout)


@contextlib.contextmanager
def step_of(job: object) -> Iterator[None]:
    """Takes the job's handle."""
    check(lib.ff_begin_step(job))
    try:
        yield
    except BaseException:
        lib.ff_end_step(job)
        raise
    check(lib.ff_end_step(job))


@contextlib.contextmanager
def one_step(tables: Iterable["Table"]) -> Iterator[None]:
    """As Job.step, for the jobs of all these tables."""
    jobs = {id(job := table.region._handle.owner): job for table in tables}
    with contextlib.ExitStack() as steps:
        for job in jobs.values():
            steps.enter_context(step_of(job))
        yield
