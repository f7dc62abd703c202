"""The C ABI, as fairfetch.h and mapping.h declare it. ctypes releases the GIL in every call."""

import ctypes
import enum
import functools
import importlib.util
import operator
import math
import os
from ctypes import c_char_p, c_int, c_size_t, c_uint32, c_uint64, c_void_p
from pathlib import Path
from typing import (
    TYPE_CHECKING, Any, Callable, Literal, NamedTuple, Optional, TypedDict, Union, get_args,
)

import numpy as np
from numpy.typing import ArrayLike, NDArray

BLOCK_SIZE = 4096

Prefetch = Literal["auto", "off", "readahead", "leap", "leap64"]
Directory = Union[str, "os.PathLike[str]", None]
# Gives the place for an ff_reading, and keeps the arrays that it will fill until that is freed. So
# no read can start first, and be left with freed arrays by a Ctrl-C.
Place = Callable[[list[NDArray[Any]]], int]


class Status(enum.IntEnum):
    INVALID = 2
    NOT_FOUND = 3
    EXISTS = 4
    DENIED = 5
    OUT_OF_RANGE = 6
    READ_ONLY = 7
    FULL = 8
    LIMIT = 9
    UNAVAILABLE = 10
    TIMEOUT = 11
    WRITE_UNKNOWN = 12
    DATA_LOST = 13
    CORRUPT = 14
    INTERNAL = 15


class Error(Exception):
    """A call failed. `status` says how."""

    def __init__(self, status: Status, message: str) -> None:
        super().__init__(status, message)
        self.status = status

    def __str__(self) -> str:
        return str(self.args[1])


class JobStats(NamedTuple):
    reads: int
    writes: int
    demand_reads: int
    fetched_blocks: int
    prefetched_blocks: int
    used_prefetches: int
    late_prefetches: int
    dropped_prefetches: int
    predictor_ns: int
    predictor_bytes: int
    wait_seconds: float = math.nan  # A mapping doesn't count it.


JOB_COUNTS = len(JobStats._fields) - 1  # Those of ff_job_stats.


class MappingStats(NamedTuple):
    faults: int
    mapped_ahead: int
    evicted_pages: int
    written_pages: int
    local_pages: int
    job: JobStats


class JobOptions(ctypes.Structure):
    _fields_ = [
        ("directory", c_char_p),
        ("node", c_uint32),
        ("credential", c_char_p),
        ("name", c_char_p),
        ("cache_blocks", c_uint64),
        ("prefetch", c_int),
        ("timeout_ms", c_uint32),
    ]


class RegionOptions(ctypes.Structure):
    _fields_ = [
        ("size_bytes", c_uint64),
        ("kind", c_int),
        ("replace", c_int),
        ("pinned", c_int),
        ("server", c_uint32),
    ]


class RegionInfo(ctypes.Structure):
    _fields_ = [
        ("size_bytes", c_uint64),
        ("blocks", c_uint64),
        ("kind", c_int),
        ("writable", c_int),
    ]


class RowsPart(ctypes.Structure):
    """An ff_rows."""

    _fields_ = [
        ("region", c_void_p),
        ("first_byte", c_uint64),
        ("row_bytes", c_uint64),
        ("ids", c_void_p),
        ("stops", c_void_p),
        ("count", c_size_t),
        ("data", c_void_p),
    ]


class RegionEntry(ctypes.Structure):
    _fields_ = [("name", ctypes.c_char * 256), ("size_bytes", c_uint64), ("kind", c_int)]


class Entry(ctypes.Structure):
    _fields_ = [
        ("name", c_char_p),
        ("id", c_uint64),
        ("size_bytes", c_uint64),
        ("kind", c_int),
        ("is_folder", c_int),
    ]


class Page(ctypes.Structure):
    _fields_ = [("entries", ctypes.POINTER(Entry)), ("count", c_size_t), ("has_more", c_int)]


_LIBRARY = "lib/libfairfetch.so.0"


def _find_prefix() -> Path:
    """The folder whose bin/ and lib/ go with this package."""
    if "FAIRFETCH_PREFIX" in os.environ:
        return Path(os.environ["FAIRFETCH_PREFIX"])
    package = Path(__file__).resolve().parents[1]
    wheel, checkout, installed = "prefix", "../../build/release", "../../../.."
    for prefix in (wheel, checkout, installed):
        if (package / prefix / _LIBRARY).exists():
            return (package / prefix).resolve()
    raise ImportError("libfairfetch is not built or installed: run ./dev build")


PREFIX = _find_prefix()
lib = ctypes.CDLL(str(PREFIX / _LIBRARY))


def load_native(name: str) -> Any:
    """One of the compiled modules, which share a file."""
    spec = importlib.util.spec_from_file_location(name, PREFIX / "lib/fairfetch/_rows.abi3.so")
    assert spec and spec.loader
    module = importlib.util.module_from_spec(spec)
    spec.loader.exec_module(module)
    return module


if TYPE_CHECKING:

    class Rows:
        """See table.h."""

        def __init__(self, *arguments: object) -> None: ...
        def __getitem__(self, ids: Union[ArrayLike, slice]) -> NDArray[Any]: ...
        def _lengthen(self, rows: int) -> int: ...
        def _require_rows_to_write(self, end: int, /) -> None: ...
        def _confirm(self, end: int, /) -> None: ...
        def _shorten(self, rows: int) -> int: ...
        def _hint(self, ids: Union[ArrayLike, slice]) -> None: ...
        def _take(self, ids: Union[ArrayLike, slice], out: NDArray[Any]) -> bool: ...
        def _ranges(self, *ends: ArrayLike) -> Optional[tuple[NDArray[Any], NDArray[Any]]]: ...
        @staticmethod
        def _gather(*arguments: object) -> Optional[list[NDArray[Any]]]: ...
        @staticmethod
        def _update(*updates: tuple["Rows", object, object, int]) -> bool: ...

    class Owner:
        """See owner.cpp."""

        def __init__(self, free: Optional[int], parent: object) -> None: ...
        def place(self) -> int: ...

    class Step:
        """See step.cpp."""

        def __init__(self, *arguments: object) -> None: ...
        def __enter__(self) -> None: ...
        def __exit__(self, *exception: object) -> None: ...
        def begin(self) -> None: ...
        def end(self) -> None: ...

else:
    _rows = load_native("_rows")
    Rows, Owner, Step = _rows.Rows, _rows.Owner, _rows.Step

_NUMPY_CORE = "numpy.core" if np.__version__.startswith("1.") else "numpy._core"
NUMPY_API = importlib.import_module(f"{_NUMPY_CORE}._multiarray_umath")._ARRAY_API


_SIGNATURES: dict[str, tuple[Any, ...]] = {
    "ff_last_error": (c_char_p,),
    "ff_attach": (c_int, c_void_p, c_void_p),
    "ff_inherit": (c_int, c_void_p),
    "ff_begin_many_closes": (None,),
    "ff_end_many_closes": (None, c_void_p),
    "ff_expect_heir": (None,),
    "ff_drop_bequests": (None,),
    "ff_job_token": (c_char_p, c_void_p),
    "ff_join": (c_int, c_char_p, c_char_p, c_void_p),
    "ff_detach": (None, c_void_p),
    "ff_stats": (c_int, c_void_p, c_void_p),
    "ff_wait_seconds": (c_int, c_void_p, c_void_p),
    "ff_report": (c_int, c_void_p, c_void_p),
    "ff_report_free": (None, c_void_p),
    "ff_create": (c_int, c_void_p, c_char_p, c_void_p, c_void_p),
    "ff_create_wide": (c_int, c_void_p, c_char_p, c_void_p, c_size_t, ctypes.c_uint32, c_void_p),
    "ff_first_block_bytes": (c_size_t, c_void_p),
    "ff_block_bytes": (c_size_t, c_void_p),
    "ff_open": (c_int, c_void_p, c_char_p, c_void_p),
    "ff_open_cached": (c_int, c_void_p, c_char_p, c_void_p),
    "ff_region_id": (c_uint64, c_void_p),
    "ff_reopen": (c_int, c_void_p, c_uint64, c_char_p, c_void_p),
    "ff_seal": (c_int, c_void_p),
    "ff_sync": (c_int, c_void_p),
    "ff_sync_region": (c_int, c_void_p),
    "ff_publish": (c_int, c_void_p),
    "ff_prolong": (c_int, c_void_p, c_int),
    "ff_delete": (c_int, c_void_p, c_char_p),
    "ff_list": (c_int, c_void_p, c_void_p, c_void_p),
    "ff_free_list": (None, c_void_p),
    "ff_list_page": (c_int, c_void_p, c_char_p, c_char_p, c_int, c_void_p),
    "ff_free_page": (None, c_void_p),
    "ff_unlink": (c_int, c_void_p, c_char_p),
    "ff_rename": (c_int, c_void_p, c_char_p, c_char_p, c_int),
    "ff_rename_folder": (c_int, c_void_p, c_char_p, c_char_p, c_int),
    "ff_grow": (c_int, c_void_p, c_uint64),
    "ff_refresh": (c_int, c_void_p),
    "ff_refresh_to": (c_int, c_void_p, c_uint64),
    "ff_open_many": (c_int, c_void_p, c_void_p, c_size_t, c_void_p, c_void_p),
    "ff_create_many": (c_int, c_void_p, c_void_p, c_void_p, c_size_t, c_void_p, c_void_p),
    "ff_publish_many": (c_int, c_void_p, c_size_t, c_void_p),
    "ff_delete_many": (c_int, c_void_p, c_void_p, c_size_t, c_void_p),
    "ff_snapshot_start": (c_int, c_void_p, c_void_p, c_size_t, c_void_p, c_void_p),
    "ff_snapshot_advance": (c_int, c_void_p, c_void_p),
    "ff_snapshot_publish": (c_int, c_void_p, c_void_p),
    "ff_snapshot_free": (None, c_void_p),
    "ff_restore_start": (c_int, c_void_p, c_size_t, c_void_p),
    "ff_restore_advance": (c_int, c_void_p),
    "ff_restore_free": (None, c_void_p),
    "ff_close": (None, c_void_p),
    "ff_describe": (None, c_void_p, c_void_p),
    "ff_read_batch": (c_int, c_void_p, c_char_p, c_size_t, c_void_p),
    "ff_write_batch": (c_int, c_void_p, c_char_p, c_size_t, c_void_p),
    "ff_gather": (c_int, c_void_p, c_char_p, c_size_t, c_size_t, c_void_p),
    "ff_scatter": (c_int, c_void_p, c_char_p, c_size_t, c_size_t, c_void_p),
    "ff_scatter_add": (c_int, c_void_p, c_char_p, c_size_t, c_size_t, c_char_p, c_int),
    "ff_scatter_before": (c_int, c_void_p, ctypes.c_int64, c_uint64, c_size_t, c_void_p),
    "ff_compare_swap": (c_int, c_void_p, c_uint64, c_size_t, c_char_p, c_char_p),
    "ff_hint": (c_int, c_void_p, c_char_p, c_size_t),
    "ff_hint_ranges": (c_int, c_void_p, c_char_p, c_size_t, c_size_t),
    "ff_pin_up_to": (c_int, c_void_p, c_uint64),
    "ff_unpin": (c_int, c_void_p),
    "ff_reservation_new": (c_int, c_void_p, c_void_p),
    "ff_reservation_resize": (c_int, c_void_p, c_uint64, c_void_p, c_void_p),
    "ff_read_rows_start": (c_int, c_void_p, c_size_t, c_void_p),
    "ff_declare_index": (c_int, c_void_p, c_size_t, c_void_p, c_size_t),
    "ff_reading_wait": (c_int, c_void_p),
    "ff_reading_await": (c_int, c_void_p, c_uint32),
    "ff_set_stream": (None, c_uint32),
    "ff_map_sealed": (c_int, c_void_p, c_char_p, c_void_p),
    "ff_map_private": (c_int, c_void_p, c_uint64, c_void_p),
    "ff_unmap": (None, c_void_p),
    "ff_mapping_data": (c_void_p, c_void_p),
    "ff_mapping_size": (c_uint64, c_void_p),
    "ff_mapping_get_stats": (c_int, c_void_p, c_void_p),
}
# These never wait, so they keep the GIL. Getting it back from other threads would take far longer.
for _name in "ff_describe", "ff_region_id", "ff_block_bytes", "ff_first_block_bytes":
    setattr(lib, _name, ctypes.PYFUNCTYPE(None)((_name, lib)))
for _name, (_result, *_arguments) in _SIGNATURES.items():
    getattr(lib, _name).restype = _result
    getattr(lib, _name).argtypes = _arguments


def check(status: int) -> None:
    if status != 0:
        raise Error(Status(status), lib.ff_last_error().decode(errors="replace"))


_bytes_from = ctypes.PYFUNCTYPE(ctypes.py_object, c_char_p, ctypes.c_ssize_t)(
    ("PyBytes_FromStringAndSize", ctypes.pythonapi)
)


def new_bytes(length: int) -> bytes:
    """For the caller to fill, so that a read copies them only once."""
    content: bytes = _bytes_from(None, length)
    return content


def text(value: str) -> bytes:
    if "\0" in value:
        raise ValueError(f"{value!r} holds a null character")
    return os.fsencode(value)


def unsigned(what: str, value: int, bits: int, least: int = 0) -> int:
    """ctypes would wrap a number that doesn't fit."""
    if not hasattr(value, "__index__"):
        raise TypeError(f"{what} must be an integer, not {value!r}")
    if not least <= operator.index(value) < 1 << bits:
        raise ValueError(f"{what} must be from {least} to {(1 << bits) - 1}, not {value}")
    return operator.index(value)


class JobKeywords(TypedDict, total=False):
    """What Job, map_sealed and map_private all take."""

    local_bytes: int
    prefetch: Prefetch
    name: Optional[str]
    node: int
    directory: Directory
    credential: Optional[str]
    timeout_ms: int


def job_options(
    local_bytes: int = 64 << 20,
    prefetch: Prefetch = "auto",
    name: Optional[str] = None,
    node: int = 0,
    directory: Directory = None,
    credential: Optional[str] = None,
    timeout_ms: Optional[int] = None,
) -> JobOptions:
    if prefetch not in get_args(Prefetch):
        raise ValueError(f"prefetch must be one of {', '.join(get_args(Prefetch))}")
    return JobOptions(
        directory=None if directory is None else text(os.fspath(directory)),
        node=unsigned("node", node, 32),
        credential=None if credential is None else text(credential),
        name=None if name is None else text(name),
        cache_blocks=unsigned("local_bytes", local_bytes, 64, BLOCK_SIZE) // BLOCK_SIZE,
        prefetch=get_args(Prefetch).index(prefetch),
        timeout_ms=0 if timeout_ms is None else unsigned("timeout_ms", timeout_ms, 32, 1),
    )


class Handle:
    """Owns a C handle. Each call holds a reference, so none is freed while a thread uses it."""

    def __init__(self, free: Any, owner: Optional["Handle"] = None) -> None:
        """`free` is the library's function. `owner` outlives this handle."""
        parent = None if owner is None else owner._keeper
        self._keeper: Owner = Owner(ctypes.cast(free, c_void_p).value, parent)
        self._as_parameter_ = c_void_p.from_address(self._keeper.place())
        self.owner = owner

    def out(self) -> Any:
        """Where a C call should put the handle."""
        return ctypes.byref(self._as_parameter_)

    @functools.cached_property
    def address(self) -> Optional[int]:
        """Of the C handle, once there is one."""
        return self._as_parameter_.value
