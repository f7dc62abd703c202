"""Keeps our code out of PyTorch's graphs, which would hold the rows that they first saw.

The compiler also turns arrays into tensors, under the calls of C. It takes every function that runs
within a compiled one, so all that PyTorch calls back, such as a hook, must be kept out too.
"""

import functools
import importlib
import sys
from typing import Any, Callable, TypeVar

import torch

_Result = TypeVar("_Result")

# Where an early PyTorch can't tell, `object` answers that it may be so.
_is_compiling = getattr(getattr(torch, "compiler", None), "is_compiling", object)
_compiler_of_calls = getattr(torch._C._dynamo.eval_frame, "get_eval_frame_callback", object)


def is_tracing() -> bool:
    if torch._C._is_tracing():
        return True
    fx = sys.modules.get("torch.fx.experimental.proxy_tensor")
    return fx is not None and fx.get_innermost_proxy_mode() is not None


def outside_graphs(forward: Callable[..., _Result]) -> Callable[..., _Result]:
    """torch.compile breaks its graph here.

    With PyTorch's decorator alone, a program that compiles nothing would wait a second or two in
    its first lookup, while the compiler is imported.
    """
    disable = getattr(torch, "_disable_dynamo", None)  # Since PyTorch 2.1.
    uncompiled = (disable or importlib.import_module("torch._dynamo").disable)(forward)

    @functools.wraps(forward)
    def call(*arguments: Any, **keywords: Any) -> _Result:
        may_compile = _is_compiling() or _compiler_of_calls() is not None
        result: _Result = (uncompiled if may_compile else forward)(*arguments, **keywords)
        return result

    return call
