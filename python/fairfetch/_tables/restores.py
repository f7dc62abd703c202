"""Gives writable tables the rows of their snapshots again, in place."""

import contextlib
import ctypes
from collections.abc import Mapping
from typing import TYPE_CHECKING, Optional, Union

from fairfetch._core.abi import Error, Handle, Rows, Status, check, lib
from fairfetch._tables.snapshots import PENDING, snapshot, step_of
from fairfetch.keyed import KeyedTable, is_beyond_restoring

if TYPE_CHECKING:
    from fairfetch.job import Job
    from fairfetch.region import Region
    from fairfetch.table import Table

Restores = Mapping[Union["Table", str], "Table"]


class _Part(ctypes.Structure):
    """ff_restore_part."""

    _fields_ = [(name, ctypes.c_void_p) for name in ("region", "saved")] + [
        (name, ctypes.c_uint64) for name in ("first_byte", "row_bytes", "element_bytes", "rows")
    ]


def restore(job: "Job", tables: Restores) -> None:
    if not isinstance(tables, Mapping):
        raise TypeError("give a dict that has each table with the snapshot to go back to")
    for table, saved in tables.items():
        _check_pair(job, table, saved)
    handles: list[Handle] = []  # So that no other thread can free one meanwhile.
    parts: list[_Part] = []
    missing: dict[str, Table] = {}
    replaces = False
    with contextlib.ExitStack() as opened:
        for table, saved in tables.items():
            if not isinstance(table, str):
                region = table.region
                rows = table._offset, table._row_bytes, table.dtype.itemsize, table._rows
            elif (found := _open(job, table)) is not None:
                region = opened.enter_context(found)
                if is_beyond_restoring(region, saved):
                    missing[table], replaces = saved, True
                    continue
                sizes = saved._row_bytes, saved.dtype.itemsize
                rows = (0, 0, 0, 0) if saved._offset else (0, *sizes, 0)
            else:
                missing[table] = saved
                continue
            handles += region._handle, saved.region._handle
            parts.append(_Part(handles[-2].address, handles[-1].address, *rows))
        if not parts:
            return _make(job, missing, replaces)
        described = (_Part * len(parts))(*parts)
        _run(job, described)
        try:
            _make(job, missing, replaces)
            check(lib.ff_restore_finish(described, len(parts)))
        except Error as error:
            is_late = error.status in (Status.TIMEOUT, Status.UNAVAILABLE)
            message = f"the restore stopped half-way, and must be repeated: {error}"
            raise Error(Status.WRITE_UNKNOWN if is_late else error.status, message) from error


def _make(job: "Job", tables: Mapping[str, "Table"], replaces: bool) -> None:
    for made in snapshot(job, tables, writable=True, replace=replaces):
        made.region.close()


def _check_pair(job: "Job", table: Union["Table", str], saved: "Table") -> None:
    if not isinstance(table, (Rows, str)) or not isinstance(saved, Rows):
        kinds = f"{type(table).__name__}: {type(saved).__name__}"
        raise TypeError(f"a restore takes {{Table or str: Table}}, not {{{kinds}}}")
    for each in table, saved:
        if not isinstance(each, str) and each.region._handle.owner is not job._handle:
            raise ValueError(f"{each!r} belongs to another job")
    if isinstance(table, str):
        return
    if (table.dtype, table.shape[1:]) != (saved.dtype, saved.shape[1:]):
        raise ValueError(f"can't restore {table!r} from {saved!r}, which has other rows")
    if isinstance(table, KeyedTable) != isinstance(saved, KeyedTable):
        raise ValueError(f"can't restore {table!r} from {saved!r}: only one has keys")
    if (table._offset == 0) != (saved._offset == 0):
        raise ValueError(f"can't restore {table!r} from {saved!r}: only one is a .npy file")


def _open(job: "Job", name: str) -> Optional["Region"]:
    try:
        return job.open(name)
    except Error as error:
        if error.status != Status.NOT_FOUND:
            raise
        return None


def _run(job: "Job", parts: "ctypes.Array[_Part]") -> None:
    restoring: Optional[Handle] = Handle(lib.ff_restore_free, job._handle)
    assert restoring is not None
    check(lib.ff_restore_start(parts, len(parts), restoring.out()))
    with step_of(job._handle):
        try:
            while (status := int(lib.ff_restore_advance(restoring))) == PENDING:
                pass  # Ctrl-C is raised here.
            check(status)
        finally:
            restoring = None  # It ends now, though an exception may refer to this frame.
