"""What this thread is in the middle of, where PyTorch has no other way to tell."""

import inspect
from typing import Any, Callable, Optional


def arguments_of(function: Callable[..., Any]) -> Optional[dict[str, Any]]:
    """Of the innermost call of this function that is under way, if one is."""
    frame, code = inspect.currentframe(), inspect.unwrap(function).__code__
    while frame is not None and frame.f_code is not code:
        frame = frame.f_back
    return None if frame is None else frame.f_locals
