"""Deep copies that take a tensor's own elements, where PyTorch's take all that it is a view of."""

from typing import Any, Callable, Optional

import torch


class CloningTensors(torch.overrides.TorchFunctionMode):  # type: ignore[misc]
    def __torch_function__(
        self,
        func: Callable[..., Any],
        types: object,
        args: tuple[Any, ...] = (),
        kwargs: Optional[dict[str, Any]] = None,
    ) -> Any:
        if func is torch.Tensor.__deepcopy__ and type(args[0]) is torch.Tensor:
            return args[0].clone()
        return func(*args, **(kwargs or {}))
