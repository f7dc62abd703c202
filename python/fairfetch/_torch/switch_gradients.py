"""The `grad` of a module's switch is the gradient of its rows, which lies nowhere else.

So whatever clears, scales or clips a parameter's gradient does so to a table's, and whatever can't
be done to rows that are mostly absent raises. See journal/gradient-of-rows.md.
"""

import contextlib
import math
from typing import Any, Callable, NoReturn, Optional

import torch

from fairfetch._interop.compiling import outside_graphs
from fairfetch._torch import passes as _passes
from fairfetch._torch.piles import Pile, why_mixed
from fairfetch._torch.switches import Valueless, unwatched

aten = torch.ops.aten

_AS_WHOLE = -1  # In place of the id of a module's switch.
_IN_PARTS = (
    "several modules have each a part of this table's gradient: clip it with "
    "fairfetch.torch.clip_grad_norm_, or look the table up through one module"
)
_INDEXING = torch.Tensor.__getitem__, torch.Tensor.__setitem__


def _is_whole(index: Any) -> bool:
    if isinstance(index, tuple):
        return all(map(_is_whole, index))
    if isinstance(index, slice):
        return index.start in (None, 0) and index.stop is None and index.step in (None, 1)
    return index is ...


def _outside_inference_mode() -> Any:
    """Entering PyTorch's context takes several microseconds, which each pass would pay."""
    is_inside = torch.is_inference_mode_enabled()
    return torch.inference_mode(False) if is_inside else contextlib.nullcontext()


class RowsGradient(torch.Tensor):  # type: ignore[misc]
    """It has the switch's shape. Its memory is unused, but `share_memory_` crashes with none."""

    pile: Pile
    is_detached = False  # By the program. It makes no difference to the rows.

    @staticmethod
    def __new__(cls: Any, pile: Pile, like: torch.Tensor, **changes: Any) -> Any:
        with unwatched(), _outside_inference_mode():
            kind = {name: changes.get(name) or getattr(like, name) for name in ("dtype", "device")}
            self = torch.Tensor._make_subclass(cls, torch.zeros(like.shape, **kind))
        self.pile = pile
        return self

    @classmethod
    @outside_graphs
    def __torch_function__(
        cls, function: Any, types: Any, arguments: Any = (), keywords: Optional[Any] = None
    ) -> Any:
        """Every operation of the program's comes through here, and none of autograd's own."""
        if any(issubclass(each, Valueless) for each in types):
            return NotImplemented  # That class refuses it.
        if function in _INDEXING and isinstance(arguments[0], cls) and not _is_whole(arguments[1]):
            _refuse("an index")  # PyTorch would drop a slice that covers the switch's one number.
        keywords = keywords or {}
        sources = [each for each in (*arguments, *keywords.values()) if isinstance(each, cls)]
        result = torch._C._disabled_torch_function_impl(function, types, arguments, keywords)
        if isinstance(result, cls) and sources:
            detaches = getattr(function, "__name__", "") == "detach"
            result.is_detached = detaches or all(each.is_detached for each in sources)
        return result

    @classmethod
    @outside_graphs
    def __torch_dispatch__(
        cls, operator: Any, types: Any, arguments: Any = (), keywords: Optional[Any] = None
    ) -> Any:
        kind, keywords = operator.overloadpacket, keywords or {}
        if kind is aten._amp_foreach_non_finite_check_and_unscale_:
            return _unscale(*arguments)
        if kind.__name__.startswith("_foreach_"):
            return _one_by_one(kind, *arguments, **keywords)
        if kind is aten.add and not isinstance(arguments[0], cls) and not keywords:
            arguments = arguments[::-1]
        if kind in _HANDLERS and keywords.get("out") is arguments[0]:
            kind = getattr(aten, f"{kind.__name__}_", None)
            keywords = {name: each for name, each in keywords.items() if name != "out"}
        if kind in _HANDLERS and isinstance(arguments[0], cls) and "out" not in keywords:
            return _HANDLERS[kind](kind, *arguments, **keywords)
        result = operator.decompose(*arguments, **keywords)  # Inference mode leaves that to us.
        return _refuse(kind) if result is NotImplemented else result

    def _set_data(self, other: torch.Tensor) -> None:
        if not isinstance(other, RowsGradient):
            _refuse("an assignment to `data`")
        torch.Tensor.data.__set__(self, other)
        self.pile = other.pile

    data = property(torch.Tensor.detach, _set_data)

    def __deepcopy__(self, memo: dict[int, Any]) -> torch.Tensor:
        return self.clone()

    def __repr__(self) -> str:
        return "<the gradient of a table's rows>"


def pile_in(switch: torch.Tensor) -> Optional[Pile]:
    with unwatched():
        gradient = switch.grad
    return gradient.pile if isinstance(gradient, RowsGradient) else None


def norm_of(parts: list[torch.Tensor], order: float) -> torch.Tensor:
    """Of all their numbers, in float64. It goes by rows, since one long sum is inexact."""
    norms = [torch.linalg.vector_norm(each, order, -1).flatten() for each in parts if each.numel()]
    joined = torch.cat([each.cpu().double() for each in norms or [torch.zeros(1)]])
    return torch.linalg.vector_norm(joined, order or 1)  # Order 0 counts, and counts add up.


def _refuse(kind: object) -> NoReturn:
    raise RuntimeError(
        f"{kind} can't be applied in this way to the gradient of `table_switch`, which is that of "
        "a table's rows: it can be cleared, copied, scaled, clipped and measured"
    )


def note_use(pile: Pile, user: int) -> None:
    """In a pass, a hook may take one module's part for the whole before another's has come."""
    for each in pile.own + pile.share:
        users = _passes.note(each.rule.key, user)
        if _AS_WHOLE in users and len(users) > 2:
            raise RuntimeError(_IN_PARTS)


def _require_whole_rows(pile: Pile) -> None:
    """For what is not linear, and so needs all of a row's gradient in one place."""
    if reason := why_mixed([pile]):
        raise RuntimeError(reason)
    if _passes.is_running():
        note_use(pile, _AS_WHOLE)
    for key, modules in pile.ties.items():
        piles = filter(None, map(pile_in, {each.table_switch for each in modules}))
        parts = ([x for x in each.own + each.share if x.rule.key == key] for each in piles)
        if sum(map(bool, parts)) > 1:
            raise RuntimeError(_IN_PARTS)


def _view(kind: Any, gradient: RowsGradient, *shape: Any) -> RowsGradient:
    """As it is, or flat."""
    like = kind(torch.empty(gradient.shape, dtype=gradient.dtype, device=gradient.device), *shape)
    if like.shape not in (gradient.shape, (1,)) or like.dtype != gradient.dtype:
        _refuse(kind)
    return RowsGradient(gradient.pile, like)


def _copy(kind: Any, gradient: RowsGradient, **changes: Any) -> RowsGradient:
    if not (changes.get("dtype") or gradient.dtype).is_floating_point:
        _refuse(kind)
    return RowsGradient(gradient.pile.copy(), gradient, **changes)


def _blank(kind: Any, gradient: RowsGradient, *_: Any, **changes: Any) -> RowsGradient:
    return RowsGradient(Pile(), gradient, **changes)


def _assign(kind: Any, gradient: RowsGradient, source: Any = 0, *_: Any) -> RowsGradient:
    if isinstance(source, RowsGradient):
        gradient.pile.become(source.pile)
    elif torch.as_tensor(source).any():
        _refuse(kind)
    else:
        gradient.pile.zero()
    return gradient


def _target(kind: Any, gradient: RowsGradient) -> RowsGradient:
    return gradient if kind.__name__.endswith("_") else _copy(kind, gradient)


def _add(kind: Any, gradient: RowsGradient, other: Any, alpha: float = 1) -> RowsGradient:
    result = _target(kind, gradient)
    if isinstance(other, RowsGradient):
        factor = -alpha if kind in (aten.sub, aten.sub_) else alpha
        result.pile.add(other.pile if factor == 1 else _change(aten.mul, other, factor).pile)
    elif torch.as_tensor(other).any():  # A lookup whose table doesn't learn gives autograd zeros.
        _refuse(kind)
    return result


def _change(kind: Any, gradient: RowsGradient, *operands: Any, **options: Any) -> RowsGradient:
    """Of each number by itself."""
    tensors = [each for each in operands if isinstance(each, torch.Tensor)]
    if any(isinstance(each, RowsGradient) or each.numel() != 1 for each in tensors):
        _refuse(kind)
    numbers = [each.item() if isinstance(each, torch.Tensor) else each for each in operands]
    pure = getattr(aten, kind.__name__.rstrip("_"))

    def change(values: torch.Tensor) -> torch.Tensor:
        return pure(values, *numbers, **options)

    # A factor that isn't finite passes: it leaves no row finite, so there will be no step.
    if change(torch.zeros(1)).nan_to_num().any():
        _refuse(kind)
    is_linear = pure in (aten.mul, aten.div, aten.neg) and not any(options.values())
    if not is_linear and pure is not aten.abs:
        _require_whole_rows(gradient.pile)
    result = _target(kind, gradient)
    result.pile.change(change, is_linear)
    return result


def _find_overflows(kind: Any, gradient: RowsGradient, *others: Any) -> torch.Tensor:
    """`isinf` and `isfinite` come as comparisons."""
    if not all(each is gradient or isinstance(each, float) and math.isinf(each) for each in others):
        _refuse(kind)
    extremes = gradient.pile.extremes().to(gradient.device)
    return kind(extremes, *(extremes if each is gradient else each for each in others))


def _measure(kind: Any, gradient: RowsGradient, *how: Any, dtype: Any = None) -> torch.Tensor:
    if gradient.pile.ranks is not None:
        raise RuntimeError(
            "each rank has only a part of a table's gradient: for its norm, and to clip it, call "
            "fairfetch.torch.clip_grad_norm_ in every rank"
        )
    if gradient.pile.lacks_graph and not gradient.is_detached and torch.is_grad_enabled():
        raise RuntimeError(
            "a table's gradient can't be differentiated, in spite of create_graph: measure its "
            "detach()"
        )
    _require_whole_rows(gradient.pile)
    parts = gradient.pile.gradients()
    values = [each.values for each in parts]
    size = sum(getattr(each.rule.table, "size", math.inf) for each in parts)  # Or it is keyed.
    if not 0 < size == sum(each.numel() for each in values):
        values.append(torch.zeros(1))  # For the rows that weren't looked up.
    if kind is aten.linalg_vector_norm and not any(how[1:2]):  # Its axes aren't the table's.
        result = norm_of(values, how[0] if how else 2)
    elif how:
        _refuse(kind)
    else:
        flat = torch.cat([each.flatten() for each in values])
        result = flat.sum() / max(size, 1) if kind is aten.mean else kind(flat)
    return result.to(gradient.device, dtype or gradient.dtype)


def _unscale(gradients: list[torch.Tensor], overflowed: torch.Tensor, factor: torch.Tensor) -> None:
    for each in gradients:
        if not each.isfinite().all():
            overflowed.fill_(1)
        each.mul_(factor)


def _one_by_one(kind: Any, tensors: list[Any], *rest: Any, **options: Any) -> Optional[list[Any]]:
    name = kind.__name__.removeprefix("_foreach_")
    single = aten.linalg_vector_norm if name == "norm" else getattr(aten, name)
    columns = (each if isinstance(each, list) else [each] * len(tensors) for each in rest)
    results = [single(*arguments, **options) for arguments in zip(tensors, *columns)]
    return None if name.endswith("_") else results


def _and_in_place(names: str) -> str:
    return " ".join(f"{name} {name}_" for name in names.split())


_NAMES: dict[Callable[..., torch.Tensor], str] = {
    _view: "alias detach view",
    _copy: "clone _to_copy",
    _blank: "new_empty_strided zeros_like",
    _assign: "copy_ fill_ zero_",
    _add: _and_in_place("add sub"),
    _change: _and_in_place("mul div neg abs pow sign clamp clamp_min clamp_max nan_to_num"),
    _find_overflows: "isnan isinf eq ne",
    _measure: "linalg_vector_norm sum mean max min",
}
_HANDLERS = {getattr(aten, name): each for each, names in _NAMES.items() for name in names.split()}
