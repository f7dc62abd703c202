"""The C ABI of steps.h, and the loops of steps.cpp."""

import ctypes
import enum
from ctypes import c_double, c_int, c_size_t, c_uint64, c_void_p
from typing import TYPE_CHECKING, Any, NamedTuple, Optional

import numpy as np
from numpy.typing import NDArray

from fairfetch._core.abi import Handle, check, lib
from fairfetch._core.elements import element_of
from fairfetch._tables.kernels import LIBRARY, Ids, Rows
from fairfetch.region import Region

if TYPE_CHECKING:
    from fairfetch.table import Table

_LARGEST_FLOAT32 = float(np.finfo(np.float32).max)


class Method(enum.IntEnum):
    """ff_rule."""

    SGD = 0
    ADAGRAD = 1
    ROW_WISE_ADAGRAD = 2
    ADAM = 3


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


class CRows(ctypes.Structure):
    _fields_ = [
        ("region", c_void_p),
        ("first_byte", c_uint64),
        ("row_bytes", c_uint64),
        ("ids", c_void_p),
        ("stops", c_void_p),
        ("count", c_size_t),
        ("data", c_void_p),
    ]


class CStep(ctypes.Structure):
    """It keeps alive all that it points to, unless it is copied."""

    _fields_ = [
        ("rows", CRows),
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
        rows = CRows(row_bytes=table.shape[1] * table.dtype.itemsize)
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


def open_state(table: "Table", method: Method) -> tuple[Region, CRows]:
    """It is made if there is none."""
    job, found = table.region._job, CRows()
    handle = Handle(lib.ff_close, job)
    try:
        check(lib.ff_open_state(ctypes.byref(CStep(table, Terms(method))), ctypes.byref(found)))
    finally:
        ctypes.cast(handle.out(), ctypes.POINTER(c_void_p))[0] = found.region
    region = Region(f"state of {table.region.name}", handle)
    job.regions.add(region)
    return region, found


def real_of(table: Rows) -> "np.dtype[Any]":
    """The type of its gradient and its state."""
    return np.dtype(np.float64 if table.dtype == np.float64 else np.float32)


kernels = ctypes.CDLL(LIBRARY)
for _call, _result, _arguments in (
    (lib.ff_open_state, c_int, [c_void_p, c_void_p]),
    (lib.ff_step_rows, c_int, [c_void_p, c_size_t]),
    (lib.ff_set_states, c_int, [c_void_p, c_size_t]),
    (kernels.step_in_memory, None, [c_void_p, c_void_p, ctypes.c_ssize_t, c_void_p]),
    (kernels.changes_of_steps, None, [c_void_p, c_void_p]),
    (kernels.has_finite_gradient, ctypes.c_bool, [c_void_p]),
):
    _call.restype, _call.argtypes = _result, _arguments  # type: ignore[assignment]
