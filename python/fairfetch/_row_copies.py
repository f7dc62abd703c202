"""What a lookup gives where NumPy would give a view, since a write to a copy would be lost."""

import operator
from typing import Any, Callable

import numpy as np
from numpy.typing import NDArray

from ._abi import last_copy_up_to, note_copy

_OPERATORS = "add sub mul matmul truediv floordiv mod pow lshift rshift and or xor".split()
_COMPARISONS = "lt le eq ne gt ge".split()


def _plain(value: Any) -> Any:
    if isinstance(value, tuple):
        return tuple(map(_plain, value))
    return np.asarray(value) if isinstance(value, RowCopy) else value


class RowCopy(np.ndarray):  # type: ignore[type-arg]
    """While it is read-only, it refuses the calls that would ignore that flag."""

    _baseclass = np.ndarray  # What a masked array keeps its values in.

    def __array_ufunc__(self, ufunc: Any, method: str, *inputs: Any, **options: Any) -> Any:
        if method == "at" and isinstance(inputs[0], RowCopy) and not inputs[0].flags.writeable:
            raise ValueError("this copy of a table's rows is read-only: call the table's `add`")
        plain_options = {name: _plain(each) for name, each in options.items()}
        result = getattr(ufunc, method)(*_plain(inputs), **plain_options)
        outputs = options.get("out", ())
        return outputs[0] if len(outputs) == 1 and isinstance(outputs[0], RowCopy) else result

    def __dlpack__(self, **options: Any) -> Any:
        if not self.flags.writeable and not options.get("copy"):
            raise BufferError(
                "this copy of a table's rows is read-only, which DLPack's consumers may ignore: "
                "export its `copy()`"
            )
        return super().__dlpack__(**options)

    def copy(self, order: Any = "C") -> Any:
        return np.asarray(self).copy(order)

    def __reduce_ex__(self, protocol: Any) -> Any:
        return np.asarray(self).__reduce_ex__(protocol)

    def __repr__(self) -> str:
        return repr(np.asarray(self))


def _of_plain(operation: Callable[[Any, Any], Any]) -> Callable[[RowCopy, Any], Any]:
    return lambda rows, other: operation(np.asarray(rows), other)


# An operand such as np.matrix decides what an operator does only if the left is of its base class.
for _name in map("__{}__".format, _OPERATORS + _COMPARISONS):
    setattr(RowCopy, _name, _of_plain(getattr(operator, _name)))

# Some libraries know an array by these alone, as a DataLoader does when it makes tensors.
RowCopy.__module__, RowCopy.__name__ = "numpy", "ndarray"


def read_only(rows: NDArray[Any]) -> NDArray[Any]:
    """Takes a new array, or a view of an earlier result."""
    if not isinstance(rows, RowCopy):
        given, rows = rows, RowCopy(rows.shape, rows.dtype)
        rows[...] = given
    return protected(rows) if rows.flags.writeable else rows


def protected(rows: NDArray[Any]) -> NDArray[Any]:
    """Makes a new array read-only, also to PyTorch."""
    assert rows.base is None
    note_copy(rows)
    rows.flags.writeable = False
    return rows


def is_protected(address: int) -> bool:
    if (found := last_copy_up_to(address)) is None:
        return False
    rows, offset = found
    return offset < rows.nbytes and not rows.flags.writeable
