"""Refuses `x += y` for what NumPy can read as an array, but which is none.

Python would fall back on y's reflected operator, and bind the name to a local array.
"""

from typing import Callable, NoReturn, TypeVar

_Class = TypeVar("_Class", bound=type)
_OPERATORS = "add sub mul matmul truediv floordiv mod pow lshift rshift and xor or".split()


def without_operators_in_place(advice: str) -> Callable[[_Class], _Class]:
    def refuse(self: object, *_: object) -> NoReturn:
        raise TypeError(f"an operator can't change a {type(self).__name__} in place: {advice}")

    def decorate(kind: _Class) -> _Class:
        for name in _OPERATORS:
            setattr(kind, f"__i{name}__", refuse)
        return kind

    return decorate
