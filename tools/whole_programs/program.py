"""What a whole program gives to the code that times it."""

import abc
import contextlib
import dataclasses
import importlib
import time
from typing import Any, Callable, Iterator

import numpy as np
from testbed import Testbed


class WrongResult(Exception):
    pass


def require(is_right: Any, what: str) -> None:
    if not is_right:
        raise WrongResult(what)


@dataclasses.dataclass(frozen=True)
class Settings:
    scale: float
    seed: int
    local_percent: int = 25
    rounds: int = 1  # Multiplies the batches and queries, all of which are new.

    def scaled(self, count: int, least: int = 1) -> int:
        return max(round(count * self.scale), least)

    def rng(self, *purpose: int) -> np.random.Generator:
        return np.random.default_rng([self.seed, *purpose])


@dataclasses.dataclass
class Report:
    """What one process of a program leaves."""

    result: Any = None
    cpu_seconds: float = 0
    spans: list[tuple[str, float, float]] = dataclasses.field(default_factory=list)  # Of phases.
    request_seconds: list[float] = dataclasses.field(default_factory=list)

    @contextlib.contextmanager
    def phase(self, name: str) -> Iterator[None]:
        began = time.perf_counter()
        yield
        self.spans.append((name, began, time.perf_counter()))

    @property
    def phase_seconds(self) -> dict[str, float]:
        found: dict[str, float] = {}
        for name, began, ended in self.spans:
            found[name] = found.get(name, 0) + ended - began
        return found


Work = Callable[[Report], None]


class Variant(abc.ABC):
    """One program on one store. Making it starts the store's servers and loads them."""

    name: str
    server_pids: list[int] = []

    def begin_run(self, run: contextlib.ExitStack) -> None:
        """Makes what the run's processes will share, such as an empty cache, before they fork."""

    @abc.abstractmethod
    def prepare(self, process: int) -> Work:
        """Runs in each process, and is not timed. What it returns is."""


class Program(abc.ABC):
    """Making one generates its data. Only its `Variant`s know where that is kept."""

    name: str
    processes = 1
    data_bytes: int

    def __init__(self, settings: Settings, testbed: Testbed) -> None:
        self.settings, self.testbed = settings, testbed

    @property
    def local_bytes(self) -> int:
        """For all of a variant's caches together."""
        return self.data_bytes * self.settings.local_percent // 100

    @staticmethod
    @abc.abstractmethod
    def variants() -> list[Any]:
        """Their classes, which take the program."""

    @abc.abstractmethod
    def check(self, variant: Any, results: list[Any]) -> None:
        """Takes each process's result, before the run's end. Raises WrongResult."""

    @abc.abstractmethod
    def least_bytes(self) -> int:
        """That must come to its node in the main job, as whole rows or column chunks."""


def program_named(name: str) -> Any:
    """Its class. Only the programs that run need their frameworks."""
    return getattr(importlib.import_module(name), name.capitalize())
