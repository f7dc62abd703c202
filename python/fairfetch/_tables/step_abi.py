"""The C ABI of steps.h, and the loops of steps.cpp."""

import ctypes
import enum
from ctypes import c_char_p, c_double, c_int, c_size_t, c_uint32, c_uint64, c_void_p
from typing import TYPE_CHECKING, Any, NamedTuple, Optional

import numpy as np
from numpy.typing import NDArray

from fairfetch._core.abi import Handle, RowsPart, check, lib, text, unsigned
from fairfetch._core.elements import element_of
from fairfetch._core.layout import Layout
from fairfetch._tables.kernels import LIBRARY, Ids, Rows
from fairfetch.region import Region, as_unsent_copy, region_options

if TYPE_CHECKING:
    from fairfetch.table import Table

_LARGEST_FLOAT32 = float(np.finfo(np.float32).max)


class Method(enum.IntEnum):
    """ff_rule."""

    SGD = 0
    ADAGRAD = 1
    ROW_WISE_ADAGRAD = 2
    ADAM = 3


def method_of(optimizer: object) -> Method:
    method = getattr(optimizer, "_method", None) if isinstance(optimizer, type) else None
    if not isinstance(method, Method):
        raise TypeError(f"optimizer must be a class like fairfetch.torch.Adam, not {optimizer!r}")
    return method


class Terms(NamedTuple):
    """The last members of ff_step."""

    method: Method
    lr: float = 0.0
    eps: float = 0.0
    initial_sum: float = 0.0
    beta1: float = 0.0
    beta2: float = 0.0
    number: int = 1

    def check(self) -> None:
        for name, value in zip(self._fields[1:-1], self[1:-1]):
            end = 1 if name.startswith("beta") else _LARGEST_FLOAT32
            if not 0 <= value < end:
                raise ValueError(f"{name} must be from 0 to below {end:g}, not {value}")


class CStep(ctypes.Structure):
    """It keeps alive all that it points to, unless it is copied."""

    _fields_ = [
        ("rows", RowsPart),
        ("state", c_void_p),
        ("element", c_int),
        ("rule", c_int),
        *((name, c_double) for name in Terms._fields[1:-1]),
        ("number", c_uint64),
    ]

    def __init__(self, table: Rows, terms: Terms, state: Optional[Rows] = None) -> None:
        element = element_of(table.dtype)
        if element is None:
            raise TypeError(f"a step needs little-endian floats, not {table.dtype}")
        rows = RowsPart(row_bytes=table.shape[1] * table.dtype.itemsize)
        super().__init__(rows, None, element, *terms)
        if not isinstance(table, np.ndarray):
            self.handle = table.region._handle
            self.rows.region, self.rows.first_byte = self.handle.address, table._offset
        if state is not None and not isinstance(state, np.ndarray):
            self._state_handle = state.region._handle
            self.state = self._state_handle.address

    def of(self, ids: Ids, data: NDArray[Any]) -> "CStep":
        self.ids, self.data = np.ascontiguousarray(ids, np.int64), np.ascontiguousarray(data)
        self.rows.ids, self.rows.data = self.ids.ctypes.data, self.data.ctypes.data
        self.rows.count = len(ids)
        return self


def create_for_steps(
    job: Any, name: str, layout: Layout, method: Method, replace: bool, min_servers: int
) -> Region:
    """A hidden region, whose blocks have room for that method's states."""
    if len(layout.shape) != 2:
        raise ValueError(f"an optimizer trains tables of two dimensions, not {len(layout.shape)}")
    step = ctypes.byref(CStep(np.empty((0, layout.shape[1]), layout.dtype), Terms(method)))
    options = ctypes.byref(region_options(layout.size_bytes, "shared", replace))
    handle, servers = Handle(lib.ff_close, job), unsigned("min_servers", min_servers, 32)
    check(lib.ff_create_for_steps(job, text(name), options, step, servers, handle.out()))
    return Region(name, handle)


class OpenState(NamedTuple):
    region: Region
    first_byte: int
    row_bytes: int
    is_inline: bool  # Its rows lie in the table's blocks, and not in its own.


def open_state(table: "Table", method: Method, creates: bool = True) -> OpenState:
    job, found = table.region._job, RowsPart()
    handle = Handle(lib.ff_close, job)
    try:
        call = lib.ff_open_state if creates else lib.ff_find_state
        check(call(ctypes.byref(CStep(table, Terms(method))), ctypes.byref(found)))
    finally:
        ctypes.cast(handle.out(), ctypes.POINTER(c_void_p))[0] = found.region
    region = Region(f"state of {table.region.name}", handle)
    job.regions.add(region)
    if region.kind == "private":  # It must last as long as a copy of a table does.
        as_unsent_copy(region)
    return OpenState(region, found.first_byte, found.row_bytes, is_inline=found.first_byte == 0)


def real_of(table: Rows) -> "np.dtype[Any]":
    """The type of its gradient and its state."""
    return np.dtype(np.float64 if table.dtype == np.float64 else np.float32)


kernels = ctypes.CDLL(LIBRARY)
for _call, _result, _arguments in (
    (lib.ff_create_for_steps, c_int, [c_void_p, c_char_p, c_void_p, c_void_p, c_uint32, c_void_p]),
    (lib.ff_open_state, c_int, [c_void_p, c_void_p]),
    (lib.ff_find_state, c_int, [c_void_p, c_void_p]),
    (lib.ff_get_states, c_int, [c_void_p]),
    (lib.ff_step_rows, c_int, [c_void_p, c_size_t]),
    (lib.ff_step_bags, c_int, [c_void_p, c_void_p, c_size_t]),
    (lib.ff_set_states, c_int, [c_void_p, c_size_t]),
    (kernels.step_in_memory, None, [c_void_p, c_void_p, ctypes.c_ssize_t, c_void_p]),
    (kernels.changes_of_steps, None, [c_void_p, c_void_p]),
    (kernels.has_finite_gradient, ctypes.c_bool, [c_void_p]),
):
    _call.restype, _call.argtypes = _result, _arguments  # type: ignore[assignment]
