"""Far memory as an ordinary ndarray. mapping.h states what happens on failure and on fork."""

import ctypes
from typing import TYPE_CHECKING, Any, Optional

import numpy as np
from numpy.typing import DTypeLike, NDArray

from fairfetch._core import abi as _abi
from fairfetch._core.abi import Handle, JobKeywords, JobStats, MappingStats, check, lib
from fairfetch._core.in_place import without_operators_in_place
from fairfetch._core.layout import Layout, Shape, as_shape, find_layout
from fairfetch._core.values import plain

if TYPE_CHECKING:
    from typing_extensions import Unpack


class _Memory:
    """The base of every view of a mapping, which it keeps alive."""

    def __init__(self, handle: Handle, writable: bool) -> None:
        self.handle = handle
        self.__array_interface__ = {
            "version": 3,
            "typestr": "|u1",
            "shape": (lib.ff_mapping_size(handle),),
            "data": (lib.ff_mapping_data(handle), not writable),
        }


@without_operators_in_place("change its `array`")
class Mapping:
    """`array` is the memory. It stays mapped until this object and every view of it are gone."""

    def __init__(self, handle: Handle, memory: NDArray[np.uint8], layout: Layout) -> None:
        self._handle = handle
        content = memory[layout.offset:layout.size_bytes]
        self.array: NDArray[Any] = np.ndarray(
            layout.shape, layout.dtype, content.data, order="F" if layout.by_column else "C"
        )

    def __array__(self, dtype: DTypeLike = None, copy: Optional[bool] = None) -> NDArray[Any]:
        return np.array(self.array, dtype) if copy else np.asarray(self.array, dtype)

    def stats(self) -> MappingStats:
        """The job's `wait_seconds` in it is NaN, since a mapping doesn't time its waits."""
        own = len(MappingStats._fields) - 1
        counters = (ctypes.c_uint64 * (own + _abi.JOB_COUNTS))()
        check(lib.ff_mapping_get_stats(self._handle, counters))
        return MappingStats._make([*counters[:own], JobStats(*counters[own:])])


def map_sealed(
    region: str,
    dtype: Optional[DTypeLike] = None,
    row_shape: Shape = (),
    **keywords: "Unpack[JobKeywords]",
) -> Mapping:
    """Maps a sealed region read-only: a .npy file or, if `dtype` is given, bare rows.

    The other arguments are those of Job.
    """
    options = _abi.job_options(**keywords)
    handle = Handle(lib.ff_unmap)
    check(lib.ff_map_sealed(ctypes.byref(options), _abi.text(region), handle.out()))
    memory = np.asarray(_Memory(handle, writable=False))
    layout = find_layout(region, memory.size, lambda end: memory[:end].tobytes(), dtype, row_shape)
    return Mapping(handle, memory, layout)


def map_private(
    shape: Shape,
    dtype: DTypeLike = np.float64,
    **keywords: "Unpack[JobKeywords]",
) -> Mapping:
    """Like numpy.zeros, in a private region. The other arguments are those of Job."""
    sizes = as_shape(shape)
    layout = Layout(plain(dtype), tuple(_abi.unsigned("shape", size, 63) for size in sizes), 0)
    size_bytes = _abi.unsigned("the array's size", max(layout.size_bytes, 1), 63)
    options = _abi.job_options(**keywords)
    handle = Handle(lib.ff_unmap)
    check(lib.ff_map_private(ctypes.byref(options), size_bytes, handle.out()))
    return Mapping(handle, np.asarray(_Memory(handle, writable=True)), layout)
