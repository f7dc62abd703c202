"""Gives each program of the main job a process on its own node, which loads, runs and checks it.

So all that a program starts has that node's cores and link, and its library sees no others.
"""

import contextlib
import dataclasses
from multiprocessing.connection import Connection
from typing import Callable, Iterator

from program import Program, Settings, Variant, WrongResult, program_named
from tenancy import Tenancy
from timing import FORK, Run, hear_from_all, resume, time_run


@contextlib.contextmanager
def _with_the_others(harness: Connection) -> Iterator[None]:
    """No program is prepared or checked while another is timed."""
    harness.send(None)
    harness.recv()
    yield
    harness.send(None)
    harness.recv()


def _drive(name: str, settings: Settings, tenancy: Tenancy, harness: Connection) -> None:
    tenancy.host.enter()
    program: Program = program_named(name)(settings, tenancy)
    kinds = {kind.name: kind for kind in program.variants()}
    loaded: dict[str, Variant] = {}
    harness.send(program.least_bytes())
    while True:
        store, tenancy.prefetch = harness.recv()
        if store not in loaded:
            loaded[store] = kinds[store](program)
        try:
            harness.send(time_run(program, loaded[store], _with_the_others(harness)))
        except WrongResult as error:
            harness.send(error)


class Drivers:
    """Call `prepare`, `work` and `check` in turn. They end with the caller's namespaces."""

    def __init__(
        self, tenancies: dict[str, Tenancy], settings: Settings, rounds: dict[str, int]
    ) -> None:
        self._pipes, self._running = dict[str, Connection](), dict[str, Connection]()
        for name, tenancy in tenancies.items():
            self._pipes[name], theirs = FORK.Pipe()
            own = dataclasses.replace(settings, rounds=rounds[name])
            FORK.Process(target=_drive, args=(name, own, tenancy, theirs)).start()
            theirs.close()
        self.least_bytes = dict(zip(tenancies, hear_from_all(list(self._pipes.values()))))

    def prepare(self, stores: dict[str, str], prefetches: bool) -> None:
        """Takes a store for each program that is to run."""
        self._running = {name: self._pipes[name] for name in stores}
        for name, pipe in self._running.items():
            pipe.send((stores[name], "auto" if prefetches else "off"))
        hear_from_all(list(self._running.values()))

    def work(self, each_second: Callable[[], None]) -> None:
        """Starts them together, and returns when the last has finished."""
        resume(list(self._running.values()), each_second)

    def check(self) -> dict[str, Run]:
        return dict(zip(self._running, resume(list(self._running.values()))))
