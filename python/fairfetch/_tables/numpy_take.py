"""numpy.take of a table, which reads only the rows that it needs."""

import math
from typing import TYPE_CHECKING, Any, Literal, Optional

import numpy as np
from numpy.typing import NDArray

if TYPE_CHECKING:
    from fairfetch.table import Table


def take_as_numpy(
    table: "Table",
    indices: Any,
    out: Optional[NDArray[Any]],
    axis: Optional[int] = 0,
    mode: Literal["raise", "wrap", "clip"] = "raise",
) -> NDArray[Any]:
    if axis not in (None, 0, -table.ndim) or len(table) == 0 or table.size == 0:
        return np.asarray(table).take(indices, axis, out, mode)  # Every row has a part in it.
    given = np.asarray(indices)
    places = given.astype(np.int64, casting="same_kind" if given.size else "unsafe")
    length = table.size if axis is None else len(table)
    if mode not in ("raise", "wrap", "clip"):
        raise ValueError(f"mode must be raise, wrap or clip, not {mode!r}")
    if mode != "raise":
        places = places % length if mode == "wrap" else places.clip(0, length - 1)
    if axis is None:
        width = math.prod(table.shape[1:])
        rows, columns = np.divmod(places.ravel(), width)
        values, within = table[rows], np.arange(places.size) * width + columns
    else:
        values, within = table[places.ravel()], np.arange(places.size)
    return values.take(within.reshape(places.shape), axis, out)
