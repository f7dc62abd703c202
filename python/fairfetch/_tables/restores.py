"""Gives writable tables the rows of their snapshots again, in place."""

import ctypes
from collections.abc import Mapping
from typing import TYPE_CHECKING, Optional, Union

from fairfetch._core.abi import Handle, Rows, check, lib, text
from fairfetch._tables.snapshots import PENDING
from fairfetch.keyed import KeyedTable

if TYPE_CHECKING:
    from fairfetch.job import Job
    from fairfetch.table import Table

Restores = Mapping[Union["Table", str], "Table"]


class _Request(ctypes.Structure):
    """ff_restore_request."""

    _fields_ = [
        *((name, ctypes.c_void_p) for name in ("region", "saved")),
        *((name, ctypes.c_uint64) for name in ("first_byte", "row_bytes", "element_bytes", "rows")),
        ("name", ctypes.c_char_p),
        ("saved_first_byte", ctypes.c_uint64),
    ]


def restore(job: "Job", tables: Restores) -> None:
    if not isinstance(tables, Mapping):
        raise TypeError("give a dict that has each table with the snapshot to go back to")
    pairs = list(tables.items())
    for table, saved in pairs:
        _check_pair(job, table, saved)
    # So that no other thread can free one meanwhile.
    handles = [each.region._handle for pair in pairs for each in pair if not isinstance(each, str)]
    if not handles:
        return
    requests = (_Request * len(pairs))(*(_request(*pair) for pair in pairs))
    restoring: Optional[Handle] = Handle(lib.ff_restore_free, job._handle)
    assert restoring is not None
    try:
        status = int(lib.ff_restore_start(requests, len(requests), restoring.out())) or PENDING
        while status == PENDING:  # Ctrl-C is raised here.
            status = int(lib.ff_restore_advance(restoring))
        check(status)
    finally:
        restoring = None  # It ends now, though an exception may refer to this frame.
    for table, saved in pairs:
        if not isinstance(table, (str, KeyedTable)) and table._offset == 0:
            if len(saved) > len(table) and table.region.holds(len(saved) * table._row_bytes):
                table._grow_to(len(saved))  # Bare rows have no header to say so.


def _request(table: Union["Table", str], saved: "Table") -> _Request:
    request = _Request(saved=saved.region._handle.address, saved_first_byte=saved._offset)
    if isinstance(table, str):
        request.name = text(table)
        if saved._offset == 0:
            request.row_bytes, request.element_bytes = saved._row_bytes, saved.dtype.itemsize
    else:
        request.region, request.rows = table.region._handle.address, max(table._rows, 0)
        request.first_byte, request.row_bytes = table._offset, table._row_bytes
        request.element_bytes = table.dtype.itemsize
    return request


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
