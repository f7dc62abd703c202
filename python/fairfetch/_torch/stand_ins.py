"""Which tensors `torch.func.functional_call` may put in the place of a module's switch.

A lookup always reads the module's own table. So it can't be right for another model's parameters,
or for ones that have been computed from this model's.
"""

import torch

from fairfetch._core.calls import arguments_of

_COPYING = "CloneBackward", "ToCopyBackward", "AliasBackward", "ViewBackward"


def is_in_functional_call() -> bool:
    return arguments_of(torch.nn.utils.stateless._functional_call) is not None


def stands_for(given: torch.Tensor, switch: torch.Tensor) -> bool:
    """Whether it has that memory, or autograd knows it for a copy."""
    while torch._C._functorch.is_functorch_wrapped_tensor(given):
        given = torch._C._functorch.get_unwrapped(given)
    node = given.grad_fn
    while node is not None and node.name().startswith(_COPYING):
        node = node.next_functions[0][0]
    return bool(getattr(node, "variable", given).data_ptr() == switch.data_ptr())
