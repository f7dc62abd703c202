"""Counts the uses of GradScaler.scale, which has no hook and leaves no mark on a gradient."""

import functools
from typing import Any

import torch
from torch.utils._pytree import tree_flatten

scalings = 0


def _count(*_: object) -> None:
    global scalings
    scalings += 1


def _watch(kind: Any) -> None:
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


def watch_scalers() -> None:
    """A lookup would be too late: `scaler.scale(model(ids))` has found its method by then."""
    base = torch.amp.GradScaler

    def watch_subclass(kind: Any, **options: Any) -> None:
        super(base, kind).__init_subclass__(**options)
        _watch(kind)

    _watch(base)
    base.__init_subclass__ = classmethod(watch_subclass)
