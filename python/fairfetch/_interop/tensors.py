"""Converts between PyTorch's tensors and NumPy's arrays."""

import functools
import types
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray

from fairfetch._core.elements import BFLOAT16
from fairfetch._interop.guarded import GuardedTensor
from fairfetch._tables.kernels import Rows


def as_array(tensor: torch.Tensor) -> NDArray[Any]:
    """Like tensor.numpy(force=True), and takes bfloat16 too."""
    if tensor.dtype == torch.bfloat16:
        return as_array(tensor.detach().view(torch.int16)).view(BFLOAT16)
    array: NDArray[Any] = tensor.numpy(force=True)
    return array


def as_tensor(array: NDArray[Any]) -> torch.Tensor:
    """The reverse of as_array. It shares the array's memory, if that is in native byte order.

    The tensor of a read-only array refuses writes too.
    """
    array = np.asarray(array)
    tensor = unguarded_tensor(array)
    return tensor if array.flags.writeable else GuardedTensor(tensor)


def dtype_of(table: Rows) -> torch.dtype:
    return _pytorchs(table.dtype)


@functools.cache
def _pytorchs(dtype: "np.dtype[Any]") -> torch.dtype:
    return as_tensor(np.empty(0, dtype)).dtype


def unguarded_tensor(array: NDArray[Any]) -> torch.Tensor:
    if array.dtype == BFLOAT16:
        return unguarded_tensor(array.view(np.int16)).view(torch.bfloat16)
    if not array.flags.writeable:  # PyTorch has no such flag, and would warn of it.
        described = array.__array_interface__ | {"data": (array.ctypes.data, False)}
        array = np.asarray(types.SimpleNamespace(__array_interface__=described, owner=array))
    return torch.from_numpy(array.astype(array.dtype.newbyteorder("="), copy=False))
