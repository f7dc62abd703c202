"""Counts the calls of GradScaler.scale, which has no hook and leaves no mark on a gradient."""

import functools
from typing import Any

import torch

_Scaler = getattr(torch.amp, "GradScaler", torch.cuda.amp.GradScaler)  # It moved in PyTorch 2.3.
_scale = _Scaler.scale

scalings = 0


@functools.wraps(_scale)
def _counted_scale(self: Any, outputs: Any) -> Any:
    global scalings
    if self.is_enabled():
        scalings += 1
    return _scale(self, outputs)


_Scaler.scale = _counted_scale
