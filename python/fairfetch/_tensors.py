"""Converts between PyTorch's tensors and NumPy's arrays."""

from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray

from ._elements import BFLOAT16


def as_array(tensor: torch.Tensor) -> NDArray[Any]:
    """Like tensor.numpy(force=True), and takes bfloat16 too."""
    if tensor.dtype == torch.bfloat16:
        return as_array(tensor.detach().view(torch.int16)).view(BFLOAT16)
    array: NDArray[Any] = tensor.numpy(force=True)
    return array


def as_tensor(array: NDArray[Any]) -> torch.Tensor:
    """The reverse of as_array. It shares the array's memory, if that is in native byte order."""
    array = np.asarray(array)
    if array.dtype == BFLOAT16:
        return torch.from_numpy(array.view(np.int16)).view(torch.bfloat16)
    return torch.from_numpy(array.astype(array.dtype.newbyteorder("="), copy=False))
