"""Adapts another library only once that is needed, such as when the program imports it."""

import functools
import importlib
import sys
import threading
from importlib.machinery import ModuleSpec
from typing import Any, Callable, Optional

Adapter = Callable[[Any], None]


class _Watcher:
    """A finder that gives what the later ones would, with a loader that also adapts the module."""

    def __init__(self, name: str, adapt: Adapter) -> None:
        self._name, self._adapt = name, adapt

    def find_spec(self, fullname: str, path: Any, target: Any = None) -> Optional[ModuleSpec]:
        if fullname != self._name:
            return None
        later = sys.meta_path[sys.meta_path.index(self) + 1:]
        finds = (each.find_spec for each in later if hasattr(each, "find_spec"))
        spec = next(filter(None, (find(fullname, path, target) for find in finds)), None)
        if spec is None or spec.loader is None:
            return spec
        execute = spec.loader.exec_module

        def execute_and_adapt(module: Any) -> None:
            execute(module)
            if module.__name__ == fullname:  # An archive's modules share a loader.
                self._adapt(module)

        setattr(spec.loader, "exec_module", execute_and_adapt)
        return spec


def once(adapt: Callable[[], None]) -> Callable[[], None]:
    """Only the first call adapts, and other threads wait for it."""
    lock, done = threading.Lock(), threading.Event()

    @functools.wraps(adapt)
    def adapt_once() -> None:
        if not done.is_set():
            with lock:
                if not done.is_set():
                    adapt()
                    done.set()

    return adapt_once


def follow(kind: type, name: str, sequel: Callable[..., None]) -> None:
    """After each call of this method, `sequel` is called with the same arguments."""
    method = getattr(kind, name)

    @functools.wraps(method)
    def followed(self: Any, /, *arguments: Any, **keywords: Any) -> Any:
        result = method(self, *arguments, **keywords)
        sequel(self, *arguments, **keywords)
        return result

    setattr(kind, name, followed)


def once_imported(name: str, adapt: Adapter) -> None:
    if sys.modules.get(name) is not None:
        adapt(importlib.import_module(name))  # It waits if another thread is importing it.
    else:
        sys.meta_path.insert(0, _Watcher(name, adapt))
