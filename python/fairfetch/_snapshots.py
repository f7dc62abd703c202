"""Copies of tables that are made at the servers, and the steps that such a copy never divides."""

import contextlib
import ctypes
from collections.abc import Iterable, Iterator, Mapping
from typing import TYPE_CHECKING, Any

from ._abi import Rows, check, lib, text

if TYPE_CHECKING:
    from .job import Job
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
    handles = [table.region._handle for table in tables.values()]
    sources = (ctypes.c_void_p * len(handles))(*(handle.address for handle in handles))
    options = (ctypes.c_int * 2)(bool(writable), bool(replace))

    def take(_: object, names: Any, count: int, copies: Any, __: object) -> int:
        return int(lib.ff_snapshot(sources, names, count, options, copies))

    regions = job._open_many(take, (ctypes.c_char_p * len(tables))(*map(text, tables)))
    return [  # Only its own header has the length that a table had at that moment.
        type(table)(region, torn_rows=table._layout.torn_rows)
        if table._layout.grows
        else table._laid_out(region, table._layout)
        for table, region in zip(tables.values(), regions)
    ]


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
