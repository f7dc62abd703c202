"""The gradients of a module's rows, from the backward passes that find them until a step."""

import copy
from typing import Optional

import torch

from fairfetch._core.weak import WeakSet
from fairfetch._torch.joint_steps import Ranks, Share
from fairfetch._torch.steps import Change, Gradient, extremes_of, summed


class Pile:
    """It replaces its lists and their values, and never changes them, so copies may share them."""

    def __init__(self, *gradients: Gradient) -> None:
        self.own = list(gradients)  # Not averaged over any ranks.
        self.is_held = False  # Some of those are from a pass under no_sync.
        self.share: list[Gradient] = []  # This rank's rows of the mean of `ranks`.
        self.ranks: Optional[Ranks] = None
        self._overflows = torch.empty(0)  # What isn't finite in that mean, the same in every rank.
        self._summed_rows = sum(len(each.ids) for each in gradients)
        # By a rule's key, all the modules that bring that table's gradient to the same optimizer.
        self.ties: dict[object, WeakSet[torch.nn.Module]] = {}
        self.is_zero = not gradients  # In every rank.
        self.lacks_graph = False  # Though its pass was told to create one.
        self.was_stepped = False
        self.was_passed_over = False  # By the zero_grad of an optimizer that was given its switch.

    def copy(self) -> "Pile":
        return copy.copy(self)

    def become(self, other: "Pile") -> None:
        vars(self).update(vars(other))

    def add(self, other: "Pile") -> None:
        self.own = self.own + other.own
        self.is_held |= other.is_held
        self.lacks_graph |= other.lacks_graph
        self.is_zero &= other.is_zero
        self.ties = self.ties | other.ties
        if other.ranks is not None:
            self.add_share(other.ranks, Share(other.share, other._overflows))
        # So many passes take little more than one's room.
        if sum(len(each.ids) for each in self.own) > 4 * self._summed_rows:
            self.gradients()

    def take_own(self) -> list[Gradient]:
        own, self.own, self.is_held = self.own, [], False
        return own

    def add_share(self, ranks: Ranks, share: Share) -> None:
        self.share, self.ranks, self.is_zero = summed(self.share + share.gradients), ranks, False
        self._overflows = torch.cat([self._overflows, share.overflows])

    def gradients(self) -> list[Gradient]:
        """One for each table that has any, unless `why_mixed` has a reason."""
        self.own = summed(self.own)
        self._summed_rows = sum(len(each.ids) for each in self.own)
        return self.own + self.share

    def extremes(self) -> torch.Tensor:
        """A few numbers, which are finite only if all are."""
        own = self.gradients()[:len(self.own)]
        return torch.cat([extremes_of(own), self._overflows, torch.zeros(1)])

    def change(self, change: Change, is_linear: bool) -> None:
        """It must leave zero as it is, since most rows aren't here."""
        self.gradients()
        self.own, self.share = (
            [each.changed(change, is_linear) for each in part] for part in (self.own, self.share)
        )
        self._overflows = change(self._overflows)

    def zero(self) -> None:
        """As in PyTorch, a step by a gradient of zero still counts."""
        def emptied(part: list[Gradient]) -> list[Gradient]:
            return [each.emptied() for each in part]

        zeros = Pile() if self.is_held or self.ranks is not None else Pile(*emptied(self.own))
        zeros.share, zeros.ranks = emptied(self.share), self.ranks
        self.become(zeros)


def why_mixed(piles: list[Pile]) -> Optional[str]:
    """A pass that has come since the ranks took their mean leaves them with no common gradient."""
    if any(each.ranks is not None and each.own for each in piles):
        return (
            "the ranks share a table, but DistributedDataParallel hasn't averaged its last "
            "gradient: run the last forward and backward passes through the wrapper"
        )
    return None
