"""Gathers what a backward pass of PyTorch finds, and acts on it once, when the pass has ended."""

import threading
import weakref
from typing import Any, Callable, Hashable, Optional

import torch

from fairfetch._core.calls import arguments_of
from fairfetch._interop.compiling import outside_graphs

Step = Callable[[list[Any]], None]
Parts = dict[Hashable, tuple[Step, list[Any]]]

# Only PyTorch holds a pass, as its last callback. So one that fails goes, with its gradients.
_by_task: "weakref.WeakValueDictionary[int, _Pass]" = weakref.WeakValueDictionary()
_thread = threading.local()


class _Pass:
    def __init__(self) -> None:
        self.parts: Parts = {}
        self.notes: dict[Hashable, set[Hashable]] = {}
        self.has_ended = False

    @outside_graphs
    def __call__(self) -> None:
        self.has_ended = True
        parts, self.parts = self.parts, {}
        if (node := _nesting_node()) is not None:
            return _hand_over(node, parts)
        for step, gradients in parts.values():
            step(gradients)


def _nesting_node() -> Any:
    """The running node, if its own `backward` has started this pass, and not one of its hooks."""
    node = torch._C._current_autograd_node()
    if node is None:
        return None
    call = arguments_of(torch.autograd.function.BackwardCFunction.apply)
    return node if call is not None and call["self"] is node else None


def _hand_over(node: Any, parts: Parts) -> None:
    """From a pass that this node has nested in its own, as a reentrant checkpoint's does."""
    @outside_graphs
    def join(*_: object) -> None:
        while parts:
            key, (step, gradients) = parts.popitem()
            for gradient in gradients:
                defer(key, step, gradient)

    node.register_hook(join)  # PyTorch calls it, though the node is running already.


def _recomputing() -> Optional[_Pass]:
    """The pass for which this thread has run a model forward again, while that lasts."""
    found: Optional[_Pass] = _thread.outer() if hasattr(_thread, "outer") else None
    return None if found is None or found.has_ended else found


def at_end(callback: Callable[[], None]) -> None:
    """Runs it when the pass under way has ended, after the callbacks that it already has."""
    torch.autograd.Variable._execution_engine.queue_callback(callback)


def is_running() -> bool:
    return bool(torch._C._current_graph_task_id() != -1)


def _current() -> _Pass:
    task = torch._C._current_graph_task_id()
    if known := _by_task.get(task) or _recomputing():
        return known
    new = _Pass()
    found = _by_task.setdefault(task, new)
    if found is new:
        at_end(new)
    return found


def note_lookup() -> None:
    """A reentrant checkpoint looks rows up within a pass, and then nests another pass in it.

    Those that this thread nests from now on are parts of the outer one.
    """
    if is_running():
        _thread.outer = weakref.ref(_current())


def note(key: Hashable, fact: Hashable) -> set[Hashable]:
    """Gives all that the pass under way has noted under this key."""
    facts = _current().notes.setdefault(key, set())
    facts.add(fact)
    return facts


def defer(key: Hashable, step: Step, gradient: Any) -> None:
    """At the end of the pass under way, `step` gets all the gradients that had this key."""
    _current().parts.setdefault(key, (step, []))[1].append(gradient)
