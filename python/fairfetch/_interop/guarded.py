"""A tensor that sees every write that PyTorch makes to it, or to a view of it.

PyTorch has no read-only tensors, but each operator's schema says which arguments it writes.
"""

import contextlib
import re
from typing import Any, Callable, ContextManager, NoReturn, Optional

import torch
from numpy.typing import NDArray
from torch.utils._mode_utils import no_dispatch
from torch.utils._pytree import tree_flatten, tree_map

from fairfetch._core.calls import arguments_of
from fairfetch._interop.compiling import outside_graphs

# Encloses an operator's write to a plain tensor. It stores the result, or refuses by raising.
Writer = Callable[[torch.Tensor], ContextManager[None]]


class Keeper:
    """A Writer that also brings the memory up to date before it is read."""

    def __call__(self, view: torch.Tensor) -> ContextManager[None]:
        raise NotImplementedError

    def refresh(self, view: torch.Tensor) -> None:
        raise NotImplementedError

    def note_tensor(self, tensor: torch.Tensor) -> None:
        """For each one that is made on the memory."""
        raise NotImplementedError

    def detached(self, array: NDArray[Any]) -> NDArray[Any]:
        """A copy of a part of the memory, which no later refresh changes."""
        raise NotImplementedError


# Makes a write raise in a tensor that has taken this one's storage by `.data =`. Since PyTorch 2.4.
_forbid_pointers = getattr(torch._C, "_set_throw_on_mutable_data_ptr", lambda tensor: None)

# The schemas of batch and instance norms hide that they write their running statistics.
_UPDATES_STATISTICS = "training", "use_input_stats"

_RESHAPING = {"aten::squeeze_", "aten::t_", "aten::transpose_", "aten::unsqueeze_"}
_NOT_READING = re.compile(r"aten::(is_pinned|is_same_size|new_\w+|\w+_like)")


def _refuse(*_: object, **__: object) -> NoReturn:
    raise RuntimeError(
        "this tensor is read-only, or a copy of a table's rows that can't take this change to the "
        "table: change a clone() of it, and store that with load_state_dict or `table[ids] = rows`"
    )


def _laid_out_as(plain: torch.Tensor, whole: torch.Tensor) -> torch.Tensor:
    view = whole.as_strided(plain.shape, plain.stride(), plain.storage_offset())
    torch._C._set_conj(view, plain.is_conj())  # PyTorch applies these two marks lazily.
    torch._C._set_neg(view, plain.is_neg())
    return view


def _whole_of(plain: torch.Tensor) -> torch.Tensor:
    return plain.new_empty(0).set_(plain.untyped_storage())


def _alias(plain: torch.Tensor) -> torch.Tensor:
    """The same memory under another storage, which a queue may move without moving this one."""
    with torch.inference_mode(False):
        if plain.numel() == 0:
            return plain.clone()
        whole = torch.frombuffer(_whole_of(plain).view(torch.uint8).numpy(), dtype=plain.dtype)
        return _laid_out_as(plain, whole)


def _without_memory(plain: torch.Tensor) -> torch.Tensor:
    """`other.data = state` passes through no operator, so it would take memory that nothing
    refreshes. PyTorch refuses it for a tensor of another backend, such as this one.
    """
    size = plain.untyped_storage().nbytes() // plain.element_size()
    whole = torch.empty(size, dtype=plain.dtype, device="meta")
    return _laid_out_as(plain, whole)


def _guarded_in(values: Any) -> list["GuardedTensor"]:
    return [x for x in tree_flatten(values)[0] if isinstance(x, GuardedTensor) and x._writer]


def _written(operator: Any, arguments: Any, keywords: dict[str, Any]) -> list["GuardedTensor"]:
    schema = operator._schema
    given = dict(zip((each.name for each in schema.arguments), arguments), **keywords)
    if schema.name.startswith("c10d::") and schema.name.endswith("_") and _guarded_in(arguments[0]):
        _refuse()  # A collective's schema hides its writes, which come later, from another thread.
    targets = [each for each in schema.arguments if each.alias_info and each.alias_info.is_write]
    if "backward" not in schema.name and all(given.get(each, True) for each in _UPDATES_STATISTICS):
        targets += (each for each in schema.arguments if each.name.startswith("running_"))
    written = _guarded_in([given.get(each.name) for each in targets])
    if torch.Tag.inplace_view in operator.tags or (written and any(x.is_out for x in targets)):
        _refuse()  # These may change its shape, or give its memory to a plain tensor, as set_ does.
    return written


def _makes_ranks_equal(name: str) -> bool:
    if name != "aten::copy_":
        return name == "c10d::broadcast_"
    wrapper = torch.nn.parallel.DistributedDataParallel
    return any(map(arguments_of, (wrapper.__init__, wrapper._distributed_broadcast_coalesced)))


def _if_nothing_changes(operator: Any, arguments: Any, keywords: dict[str, Any]) -> Any:
    """Has the operator write a clone of its read-only target, whose bytes must stay the same."""
    target, *others = tree_flatten(arguments[0])[0]
    if others:
        _refuse()
    before = target._plain.clone(memory_format=torch.contiguous_format)
    after = before.clone()
    if target is arguments[0]:
        operator(after, *arguments[1:], **keywords)
        result = target
    else:
        result = [target], operator([after], *arguments[1:], **keywords)[1]
        result[1].wait()
    is_same = torch.equal(*(each.flatten().view(torch.uint8) for each in (before, after)))
    return result if is_same else _refuse()


def _run(
    operator: Any,
    call: Callable[[], Any],
    guarded: list["GuardedTensor"],
    written: list["GuardedTensor"],
) -> Any:
    """Reads only what the operator needs, and has the writers enclose it."""
    name = operator._schema.name
    if name == "aten::_has_compatible_shallow_copy_type":  # Only inference mode asks us.
        return call() and not any(isinstance(each._writer, Keeper) for each in guarded)
    if operator.is_view:  # Some of these copy instead, as `reshape` may.
        found = tree_flatten(result := call())[0]
        if all(any(torch._C._is_alias_of(x, each._plain) for each in guarded) for x in found):
            return result
    for each in () if _NOT_READING.fullmatch(name) else guarded:
        if not any(each is target for target in written):
            each._present(with_storage="as_strided" in name)
    with contextlib.ExitStack() as stack:
        for each in written:
            stack.enter_context((each._writer or _refuse)(each._plain))
        return call()


class _Fields(torch.Tensor):  # type: ignore[misc]
    """Out of sight of torch.distributed.checkpoint, which copies a tensor's own attributes."""

    __slots__ = "_plain", "_writer", "_storages"


class GuardedTensor(_Fields):
    """Its views are guarded too. All else that is made of it, a pickle included, is plain."""

    __slots__ = ()
    __torch_function__ = torch._C._disabled_torch_function_impl
    _plain: torch.Tensor
    _writer: Optional[Writer]  # None once it has been given memory that needs no guard.
    _storages: dict[str, Any]  # Aliases and notes, by their use. Its views have the same.

    @staticmethod
    def __new__(
        cls: Any, plain: torch.Tensor, writer: Writer = _refuse, storages: Any = None
    ) -> Any:
        with torch.inference_mode(False):
            # PyTorch would apply a lazy mark by the other backend's kernels, which do nothing.
            if isinstance(writer, Keeper) and not (plain.is_conj() or plain.is_neg()):
                self = torch.Tensor._make_subclass(
                    cls, _without_memory(plain), dispatch_device=True
                )
            else:
                self = torch.Tensor._make_subclass(cls, _alias(plain))
        _forbid_pointers(self)
        self._plain, self._writer = plain, writer
        self._storages = {} if storages is None else storages
        if isinstance(writer, Keeper):
            writer.note_tensor(self)
        return self

    @classmethod
    @outside_graphs
    def __torch_dispatch__(
        cls, operator: Any, types: Any, arguments: Any = (), keywords: Optional[Any] = None
    ) -> Any:
        if operator is torch.ops.prim.device.default:
            return torch.device("cpu")
        given = arguments, keywords or {}
        if operator._schema.name in _RESHAPING and arguments[0]._writer in (_refuse, None):
            return arguments[0]._reshape(lambda each: operator(each, *arguments[1:]))
        if _makes_ranks_equal(operator._schema.name):
            targets = _guarded_in(arguments[0])
            if targets and all(x._writer is _refuse for x in targets):
                return _if_nothing_changes(operator, *given)
        guarded, written = _guarded_in(given), _written(operator, *given)
        arguments, keywords = tree_map(lambda x: x._plain if isinstance(x, cls) else x, given)
        result = _run(operator, lambda: operator(*arguments, **keywords), guarded, written)

        def guard(value: Any) -> Any:
            if isinstance(value, torch.Tensor) and "sparse" in str(value.layout):
                return value if operator._schema.is_mutable else value.clone()  # It has no guard.
            for each in guarded if isinstance(value, torch.Tensor) else ():
                if torch._C._is_alias_of(value, each._plain):
                    return each if value is each._plain else each._view(value)
            return value

        return tree_map(guard, result)

    def _present(self, with_storage: bool = False) -> torch.Tensor:
        """Its plain tensor, brought up to date."""
        if isinstance(self._writer, Keeper):
            self._writer.refresh(_whole_of(self._plain) if with_storage else self._plain)
        return self._plain

    def _view(self, plain: torch.Tensor) -> torch.Tensor:
        return GuardedTensor(plain, self._writer or _refuse, self._storages)

    def _set_data(self, other: torch.Tensor) -> None:
        """Modules convert parameters in this way. It would part a state from its table."""
        if self._writer not in (_refuse, None):
            _refuse()
        fields: Any = other.detach(), None, {}
        if isinstance(other, GuardedTensor):
            fields = other._plain, other._writer, other._storages
        torch.Tensor.data.__set__(self, other)
        self._plain, self._writer, self._storages = fields

    def _reshape(self, change: Callable[[torch.Tensor], torch.Tensor]) -> torch.Tensor:
        self._plain = change(self._plain.detach())
        with no_dispatch():
            return change(self)

    # What follows would reach the memory without passing through an operator.
    data = property(torch.Tensor.detach, _set_data)
    apply_ = map_ = map2_ = __dlpack__ = _refuse
    # These two would make their tensors for its backend, which may not be the CPU.
    new = property(lambda self: self._plain.new)
    new_tensor = property(lambda self: self._plain.new_tensor)

    def numpy(self, *, force: bool = False) -> NDArray[Any]:
        array: NDArray[Any] = self._present().numpy(force=force)
        if isinstance(self._writer, Keeper):
            array = self._writer.detached(array)
        if self._writer:
            array.flags.writeable = False
        return array

    def tolist(self) -> Any:
        return self._present().tolist()

    def data_ptr(self) -> int:
        return int(self._present().data_ptr())

    const_data_ptr = data_ptr

    def untyped_storage(self) -> Any:
        """It lives as long as the tensor, as PyTorch's own does, for callers go by its id."""
        if self._writer is None:
            return self._plain.untyped_storage()
        self._present(with_storage=True)
        storage = self._storages.get("shown")
        if storage is None or storage.is_shared():  # Sharing moves it away.
            alias = _alias(self._plain)
            storage = alias.untyped_storage()
            storage.data_ptr = storage.data_ptr().__int__  # Libraries find tied weights by it.
            _forbid_pointers(alias)
            self._storages["shown"] = storage
        return storage

    def __reduce_ex__(self, protocol: Any) -> Any:
        alias = _alias(self._present()) if self._writer else self._plain.detach()
        if self._writer and alias.numel() and arguments_of(torch.save) is not None:
            storage = self._storages.setdefault("saved", alias.untyped_storage())  # Only once.
            alias.set_(storage, alias.storage_offset(), alias.shape, alias.stride())
        return alias.requires_grad_(self.requires_grad).__reduce_ex__(protocol)

    def __copy__(self) -> torch.Tensor:
        return self.detach()

    def __deepcopy__(self, memo: dict[int, Any]) -> torch.Tensor:
        copy = self._present().clone().requires_grad_(self.requires_grad)
        is_parameter = isinstance(self, torch.nn.Parameter)
        return torch.nn.Parameter(copy, self.requires_grad) if is_parameter else copy

    def __repr__(self) -> str:
        return repr(self._present())

    def __format__(self, form: str) -> str:
        return format(self._present(), form)
