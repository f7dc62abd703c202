"""Copies of tables that are made at the servers, and the steps that such a copy never divides."""

import ctypes
from collections.abc import Iterable, Mapping
from typing import TYPE_CHECKING, Optional

from fairfetch._core.abi import BLOCK_SIZE, Handle, Rows, Step, check, lib, text
from fairfetch._tables.spare_room import despite_lost_room

if TYPE_CHECKING:
    from fairfetch.job import Job
    from fairfetch.region import Region
    from fairfetch.table import Table

PENDING = 1  # FF_PENDING.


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
    if not tables:
        return []
    return despite_lost_room(tables.values(), lambda: _take(job, tables, writable, replace))


def _take(
    job: "Job", tables: Mapping[str, "Table"], writable: bool, replace: bool
) -> list["Table"]:
    sources = [table.region._handle for table in tables.values()]
    names = (ctypes.c_char_p * len(tables))(*map(text, tables))
    options = (ctypes.c_int * 2)(bool(writable), bool(replace))
    taking: Optional[Handle]
    taking = Handle(lib.ff_snapshot_free, job._handle)
    regions: list[Region] = []

    def copy(_job: object, _names: object, _count: int, copies: object, _statuses: object) -> int:
        while (status := int(lib.ff_snapshot_advance(taking, copies))) == PENDING:
            pass  # Ctrl-C is raised here.
        return status

    try:
        check(lib.ff_snapshot_start(_addresses(sources), names, len(names), options, taking.out()))
        regions = job._open_many(copy, names)
        copies = list(map(_open_copy, tables.values(), regions))
        # All that can refuse has come before the names change.
        check(lib.ff_snapshot_publish(taking, _addresses([each._handle for each in regions])))
        return copies
    except BaseException:
        for region in regions:  # Their room is free at once, though the exception refers to them.
            region.close()
        raise
    finally:
        taking = None  # It ends now, though an exception may refer to this frame.


def _addresses(handles: list[Handle]) -> "ctypes.Array[ctypes.c_void_p]":
    return (ctypes.c_void_p * len(handles))(*(handle.address for handle in handles))


def _require_whole_rows(table: "Table") -> None:
    layout, region = table._layout, table.region
    if not layout.torn_rows and layout.spans_blocks(region.first_block_bytes, region.block_bytes):
        raise ValueError(
            f"{table!r} has rows that span blocks, so a copy's could be left half written: "
            "copy it with store(writable=True), or open it with torn_rows=True"
        )


def _open_copy(table: "Table", region: "Region") -> "Table":
    """Only its own header has the length that a table had at that moment, and lets it grow."""
    layout = table._layout
    is_all = layout.grows or layout.may_be_lengthened
    if is_all or (layout.offset == BLOCK_SIZE and region.kind != "sealed"):
        cut = (layout.dtype, layout.shape[1:]) if is_all and layout.row_bytes else (None, ())
        whole = type(table)(region, *cut, torn_rows=layout.torn_rows)
        if is_all or whole.shape == table.shape:
            return whole
    return table._laid_out(region, layout)


def step_of(*jobs: Handle, begins: bool = True) -> Step:
    """Ctrl-C can't leave it open, provided that a `with` statement enters it directly."""
    return Step(check, jobs, tuple(job.address for job in jobs), begins)


def one_step(tables: Iterable["Table"], begins: bool = True) -> Step:
    """As Job.step, for the jobs of all these tables."""
    jobs = {id(job := table.region._handle.owner): job for table in tables}
    return step_of(*filter(None, jobs.values()), begins=begins)
