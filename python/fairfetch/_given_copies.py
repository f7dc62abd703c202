"""In PyTorch, a change to a tensor of a state_dict changes the module. A table's is only a copy."""

import contextlib
import functools
import math
import weakref
from typing import Any, Callable, Optional

import numpy as np
import torch
from numpy.typing import NDArray

from ._kernels import Ids
from ._state import gathered, parts
from ._weak import WeakSet

Tie = Optional[tuple[object, object]]  # What stands for a call of state_dict, and for a table.


@functools.cache
def _factors(count: int) -> NDArray[np.uint64]:
    return np.random.default_rng(0).integers(1 << 64, size=count, dtype=np.uint64)


def _digests(rows: NDArray[np.uint8]) -> NDArray[np.uint64]:
    """One for each row. Two rows that differ get the same with a chance of 2^-33 at most."""
    words = rows.view(f"u{math.gcd(rows.shape[1], 4)}")
    digests: NDArray[np.uint64] = np.einsum("ij,j->i", words, _factors(words.shape[1]))
    return digests


class _Given:
    """PyTorch counts writes, but none through `.data` or NumPy. Those show only in the bytes."""

    def __init__(
        self, key: str, tie: Tie, rows: NDArray[np.uint8], lent: Any, tensor: torch.Tensor
    ) -> None:
        self.key, self.tie, self.tensor = key, tie, weakref.ref(tensor)
        self.watchers: WeakSet[GivenCopies] = WeakSet()
        self.takers: WeakSet[GivenCopies] = WeakSet()  # Those whose modules have given it out.
        self._rows, self._users = rows, (weakref.ref(lent), self.tensor)
        self._digests = gathered(
            (_digests(rows[part]) for part in parts(rows)), np.dtype(np.uint64), (len(rows),)
        )
        self._counter = tensor.detach()  # Shares the count of writes, and none of the memory.
        self._counter.data = tensor.new_empty(0)

    def is_in_use(self) -> bool:
        return any(user() is not None for user in self._users)

    def has_changed(self, ids: Optional[Ids]) -> bool:
        """It may miss a change to other rows than these."""
        chosen: Any = parts(self._rows) if ids is None else [ids[ids < len(self._rows)]]
        return self._counter._version != 0 or any(
            not np.array_equal(_digests(self._rows[each]), self._digests[each]) for each in chosen
        )


class GivenCopies:
    """Those of one module's tables. A copy or a pickle of this knows none."""

    def __init__(self) -> None:
        self._given: list[_Given] = []

    def __reduce__(self) -> tuple[Any, ...]:
        self.check()
        return GivenCopies, ()

    def tied(self, tie: Tie, is_current: Callable[[torch.Tensor], bool]) -> Optional[torch.Tensor]:
        """This call's tensor of the table, or the latest if it is current and others' alone."""
        if tie is None:
            return None
        known = self._given.copy()
        copies = [(each.tie[0], each) for each in known if each.tie and each.tie[1] == tie[1]]
        own = [given for call, given in copies if call is tie[0]]
        given = own[-1] if own else copies[-1][1] if copies else None
        if given is None or (tensor := given.tensor()) is None:
            return None
        if not own and (self in given.takers or not is_current(tensor)):
            return None
        given.tie = tie
        given.takers.add(self)
        return tensor

    def note_loaded(self, key: str) -> None:
        """That has undone or stored any change to the copies of this table."""
        name = key.rpartition(".")[2]
        among = [each for each in self._given.copy() if each.key.rpartition(".")[2] == name]
        self._forget_changed(among, None)

    def check(self, ids: Optional[Ids] = None) -> None:
        """Raises once for each copy that has been changed, at least if in these rows."""
        if self._given and (keys := self._forget_changed(self._given.copy(), ids)):
            raise RuntimeError(
                f"state_dict()[{keys[0]!r}] was changed in place, but it is a copy, and the table "
                "has not changed: pass it to load_state_dict, or change a clone of it"
            )

    def _forget_changed(self, among: list[_Given], ids: Optional[Ids]) -> list[str]:
        """Gives their keys. One that the program has dropped is checked whole, a last time."""
        changed = []
        for each in among:
            is_in_use = each.is_in_use()
            if has_changed := each.has_changed(ids if is_in_use else None):
                changed.append(each.key)
            if has_changed or not is_in_use:
                for watcher in each.watchers:
                    with contextlib.suppress(ValueError):  # Another thread may have done it.
                        watcher._given.remove(each)
        return changed


def watched(
    key: str, copy: torch.Tensor, tie: Tie, taker: GivenCopies, watchers: set[GivenCopies]
) -> torch.Tensor:
    """The tensor to give out in place of this one, whose memory it shares."""
    if copy.numel() == 0:
        return copy
    rows = copy.view(torch.uint8).numpy()
    lent = rows[:]  # It goes with the last tensor or array that the program has of it.
    with torch.inference_mode(False):
        tensor = torch.from_numpy(lent).view(copy.dtype)
        given = _Given(key, tie, rows, lent, tensor)
    given.takers.add(taker)
    for each in watchers:
        given.watchers.add(each)
        each._given.append(given)
    return tensor
