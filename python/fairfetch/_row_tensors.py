"""Has PyTorch obey the flag of a table's read-only copies, since a write to one would be lost.

PyTorch only warns of that flag. But every tensor that it makes of an array's memory passes through
the operator `lift_fresh`, which does nothing by itself, and has no kernel of its own for the CPU.
"""

from typing import Any

import numpy as np

from ._row_copies import RowCopy, is_protected

_libraries: list[object] = []  # A kernel lasts as long as its library.


def _lift_fresh(tensor: Any) -> Any:
    if not is_protected(tensor.data_ptr()):
        return tensor
    from ._guarded import GuardedTensor

    return GuardedTensor(tensor)


def guard_tensors_of_copies(torch: Any) -> None:
    if _libraries or torch.__version__ < (2, 3):  # There a kernel can make no subclass.
        return
    _libraries.append(library := torch.library.Library("aten", "IMPL"))
    library.impl("lift_fresh", _lift_fresh, "CPU")
    collators = torch.utils.data._utils.collate.default_collate_fn_map

    def collate(rows: list[Any], **options: Any) -> Any:
        """A batch is a copy, so guarding each of its rows would only take time."""
        return collators[np.ndarray]([np.array(each) for each in rows], **options)

    collators[RowCopy] = collate
