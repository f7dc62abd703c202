"""In PyTorch, a change to a tensor of a state_dict changes the module. A table's is only a copy."""

import weakref
from typing import Any, NamedTuple

import torch


class _Given(NamedTuple):
    key: str
    tensor: "weakref.ref[torch.Tensor]"
    counter: torch.Tensor  # Shares the tensor's count of writes, and none of its memory.


class GivenCopies:
    """Those that one module has given out. A copy or a pickle of this knows none."""

    def __init__(self) -> None:
        self._given: list[_Given] = []

    def __reduce__(self) -> tuple[Any, ...]:
        return GivenCopies, ()

    def add(self, key: str, tensor: torch.Tensor) -> None:
        if not tensor.is_inference():
            counter = tensor.detach()
            counter.data = tensor.new_empty(0)
            self._given.append(_Given(key, weakref.ref(tensor), counter))

    def forget_changed(self) -> list[str]:
        """Gives their keys."""
        given, self._given = self._given, []
        changed = []
        for each in given:
            if each.counter._version != 0:
                changed.append(each.key)
            elif each.tensor() is not None:
                self._given.append(each)
        return changed

    def check(self) -> None:
        """Raises once for each copy that has been changed."""
        if self._given and (keys := self.forget_changed()):
            raise RuntimeError(
                f"state_dict()[{keys[0]!r}] was changed in place, but it is a copy, and the table "
                "has not changed: pass it to load_state_dict, or change a clone of it"
            )
