"""A table's optimizers' states are found by its id, so a copy of its bytes would have none."""

import ctypes

from fairfetch._core.abi import Handle, check, lib, text
from fairfetch.job import Job
from fairfetch.region import Region


def has_states(job: Job, region: Region) -> bool:
    return next(job.entries(f".state/{region._id}."), None) is not None


def copy_with_states(table: Region, name: str) -> None:
    """The copy is sealed, and replaces any region of that name."""
    handle, copy = table._handle, Handle(lib.ff_close, table._job)
    sources, names = (ctypes.c_void_p * 1)(handle.address), (ctypes.c_char_p * 1)(text(name))
    options = (ctypes.c_int * 2)(False, True)
    check(lib.ff_snapshot(sources, names, ctypes.c_size_t(1), options, copy.out()))
