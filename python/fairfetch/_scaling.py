"""Counts the uses of GradScaler.scale, which has no hook and leaves no mark on a gradient."""

import functools
from typing import Any

import torch
from torch.utils._pytree import tree_flatten

scalings = 0


def _count(*_: object) -> None:
    global scalings
    scalings += 1


def _watch(kind: Any, **_: object) -> None:
    """A subclass, such as ShardedGradScaler, may scale by itself."""
    for each in kind.__subclasses__():
        _watch(each)
    if (scale := vars(kind).get("scale")) is None:
        return

    @functools.wraps(scale)
    def counted(self: Any, *arguments: Any, **keywords: Any) -> Any:
        scaled = scale(self, *arguments, **keywords)
        if self.is_enabled():
            _count()
            for each in tree_flatten(scaled)[0]:  # Its pass may repeat a lookup, for a checkpoint.
                if getattr(each, "requires_grad", False):
                    each.register_hook(_count)
        return scaled

    kind.scale = counted


_Scaler = getattr(torch.amp, "GradScaler", torch.cuda.amp.GradScaler)  # It moved in PyTorch 2.3.
_watch(_Scaler)
_Scaler.__init_subclass__ = classmethod(_watch)
