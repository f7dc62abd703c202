"""A module's switch stands for its tables among the parameters, but has none of their values.

So a loop over `parameters()` that reads or writes values would miss the tables, and is refused.
See journal/switch-has-no-value.md.
"""

import re
import sys
from typing import Any, ClassVar, NoReturn, Optional

import torch

from fairfetch._core.calls import arguments_of, frames
from fairfetch._interop.compiling import outside_graphs

SHAPE = 1, 1  # Loops pick the weights out by their number of axes.

# Within it, an attribute of such a tensor costs no call in Python, and nothing is refused.
unwatched = torch._C.DisableTorchFunctionSubclass

# These give a tensor that stands for the same thing.
_COPYING = frozenset(
    "data detach clone contiguous view_as expand_as to type type_as cpu cuda pin_memory "
    "half bfloat16 float double".split()
)
_NEEDING_NO_VALUE = re.compile(
    r"_?is_\w+|register_\w+|new(_\w+)?|\w+_like|__(len|dir|delete)__|size|dim|ndimension|numel|"
    r"nelement|element_size|stride|storage_offset|(untyped_|_typed_)?storage|data_ptr|get_device|"
    r"requires_grad_|retain_grad|detach_|share_memory_|backward|grad|result_type"
)
_CONSTRUCTING = "detach", "alias", "clone", "_to_copy"  # How a tensor is made of another.
_VIEWS = "data", "T", "mT", "H", "mH", "real"  # The attributes that have its value.

# They move, convert and average parameters. Other parts of this package do that for the tables.
_MOVERS = tuple(
    f"torch.{name}."
    for name in "distributed nn.parallel nn.modules.module optim amp jit fx export _dynamo "
    "_functorch _subclasses".split()
)
_STACKER = "torch._functorch.functional_call."  # It gives its stacks to the program.
_GO_BETWEENS = tuple(
    f"{name}."
    for name in "fairfetch torch._tensor torch.overrides torch._ops torch._compile "
    "torch._dynamo.eval_frame".split()
)
_DISPATCHERS = "fairfetch._interop.", "torch._dynamo.", "torch._compile."  # In `outside_graphs`.


def _is_pytorchs_own_call() -> bool:
    """A mode, such as that of a default device, only passes calls on. One that sees operators
    also gets autograd's, and gets the program's only after they have been allowed.
    """
    stack = list(frames(sys._getframe(1)))  # A cycle with this frame would keep callers' tensors.
    if any(frame.f_code.co_name == "__torch_dispatch__" for frame in stack):
        return True
    others = (frame for frame in stack if frame.f_code.co_name != "__torch_function__")
    callers = (f"{frame.f_globals.get('__name__')}." for frame in others)
    caller = next((x for x in callers if not x.startswith(_GO_BETWEENS)), "")
    if caller == "torch.optim.swa_utils.":  # Only an AveragedModel's update takes the tables too.
        return f"{__package__}.averaging." in callers
    return caller.startswith(_MOVERS) and caller != _STACKER


def _comes_straight_from_the_program() -> bool:
    """Of an operator. One that `__torch_function__` has allowed comes from this package."""
    callers = (f"{frame.f_globals.get('__name__')}." for frame in frames(sys._getframe(2)))
    caller = next((each for each in callers if not each.startswith(_DISPATCHERS)), "torch.")
    return not caller.startswith(("fairfetch.", "torch."))


class Valueless(torch.Tensor):  # type: ignore[misc]
    """It can be described, copied, converted and hooked. All that needs its value raises."""

    _refusal: ClassVar[str] = (
        "`table_switch` stands for a table among the parameters, but has none of its values, so "
        "{} would miss the table: leave that parameter out, and reach the rows through the "
        "module's state_dict() or its `table`"
    )
    _also_allowed: ClassVar[frozenset[str]] = frozenset()

    @classmethod
    @outside_graphs
    def __torch_function__(
        cls, function: Any, types: Any, arguments: Any = (), keywords: Optional[Any] = None
    ) -> Any:
        """Every operation of the program's comes through here, and none of autograd's own."""
        call = function, types, arguments, keywords or {}
        name = getattr(function, "__name__", "")
        if name in ("__get__", "__set__"):
            attribute = getattr(function.__self__, "__name__", "")
            if attribute not in _VIEWS:
                return torch._C._disabled_torch_function_impl(*call)
            name = "data" if name == "__get__" else f"an assignment to {attribute}"
        is_allowed = name in cls._also_allowed or _NEEDING_NO_VALUE.fullmatch(name)
        if is_allowed and name != "is_nonzero" or _is_pytorchs_own_call():
            return torch._C._disabled_torch_function_impl(*call)
        if name == "stack" and arguments_of(torch.func.stack_module_state) is not None:
            return torch._C._disabled_torch_function_impl(*call).as_subclass(Valueless)
        if name not in _COPYING:
            raise RuntimeError(cls._refusal.format(f"`{name}`" if name.isidentifier() else name))
        result, source = torch._C._disabled_torch_function_impl(*call), arguments[0]
        if isinstance(source, Valueless) and type(result) is torch.Tensor:
            return result.as_subclass(Valueless if isinstance(source, Switch) else type(source))
        return result

    @classmethod
    @outside_graphs
    def __torch_dispatch__(
        cls, operator: Any, types: Any, arguments: Any = (), keywords: Optional[Any] = None
    ) -> Any:
        """The calls that make a tensor of any data, such as `torch.tensor`, come only here."""
        if operator.overloadpacket.__name__ in _CONSTRUCTING and _comes_straight_from_the_program():
            raise RuntimeError(cls._refusal.format("a new tensor that is made of it"))
        with torch._C._DisableTorchDispatch():
            return operator(*arguments, **(keywords or {}))

    def __deepcopy__(self, memo: dict[int, Any]) -> torch.Tensor:
        return self.detach().clone().requires_grad_(self.requires_grad)

    def __repr__(self) -> str:
        return "<a stand-in for a table>"

    def __format__(self, form: str) -> str:
        return format(repr(self), form)


class Switch(Valueless, torch.nn.Parameter):  # type: ignore[misc]
    """In a pickle of release 0.4 or earlier it is a plain parameter, until its module takes it."""

    def __hash__(self) -> int:
        return id(self)

    def __eq__(self, other: object) -> Any:
        """In PyTorch's optimizers, a blank has its place. As keys, the two are one."""
        return getattr(other, "switch", None) is self or super().__eq__(other)

    def __deepcopy__(self, memo: dict[int, Any]) -> torch.Tensor:
        with unwatched():
            return torch.nn.Parameter.__deepcopy__(self, memo)

    def __reduce_ex__(self, protocol: Any) -> Any:
        with unwatched():
            return _loaded_switch, torch.nn.Parameter.__reduce_ex__(self, protocol)


def become_switch(plain: torch.nn.Parameter) -> None:
    """The object stays, since an optimizer may have it. But PyTorch dispatches by the tensor within
    it, which a change of class would leave as it is.
    """
    with torch.inference_mode(False):
        switch = Switch(torch.zeros(SHAPE), plain.requires_grad)
    switch.__dict__.update(vars(plain))
    torch.utils.swap_tensors(plain, switch)


def _loaded_switch(rebuild: Any, arguments: tuple[Any, ...]) -> Any:
    """Pickles name it."""
    plain = rebuild(*arguments)
    switch = Switch(plain.data, plain.requires_grad)  # A change of class would not be dispatched.
    switch.__dict__.update(vars(plain))
    return switch


class SpentGradient(Valueless):
    """In place of the gradient by which a module with an `lr` has taken its step."""

    _refusal = (
        "a table with an `lr` took its step in backward, so {} comes too late for its gradient: to "
        "scale, clip or measure that, train it with an optimizer of fairfetch.torch, or else "
        "leave `table_switch` out"
    )
    # A gradient that isn't finite would have raised.
    _also_allowed = frozenset("zero_ _foreach_zero_ isfinite isnan isinf".split())


class AbsentWeight:
    """What a loop finds that asks a module for its `weight`. Even its shape would be a lie."""

    def __getattr__(self, name: str) -> Any:
        if name.startswith("__"):
            raise AttributeError(name)
        refuse_weight()

    def __setattr__(self, name: str, value: Any) -> None:
        refuse_weight()

    @classmethod
    def __torch_function__(cls, *_: Any, **__: Any) -> NoReturn:
        refuse_weight()


def refuse_weight(*_: Any, **__: Any) -> NoReturn:
    raise RuntimeError(
        "this module's weights are a table, which others may share, so it has no `weight` to use "
        "or to reset: reach the rows through its state_dict() or `table`, and leave the module out "
        "of this loop, or freeze it meanwhile with requires_grad_(False)"
    )
