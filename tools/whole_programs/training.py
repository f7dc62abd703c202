"""Trains the recommender in four processes, with row-wise Adagrad, and then saves its tables.

The processes don't wait for each other's steps, and share the dense model as in Hogwild. So
that there is an exact result to check, they first take a few small steps in turn, untimed.
"""

import abc
import contextlib
import functools
import itertools
from pathlib import Path
from typing import Any, Callable, Iterable, Sequence

import numpy as np
import torch
from arrays import Array, in_parts, in_threads, one_ahead, shared_zeros, touch
from fused_bags import FusedBags
from program import Report, Settings, Variant, Work, require
from recommender import BAG_IDS, BAG_STARTS, WIDTH, Bags, Recommender, local_bag
from row_stores import Connection, Operation, RemoteTable
from testbed import Testbed
from timing import FORK
from torch.nn.functional import binary_cross_entropy_with_logits as loss_of

import fairfetch.torch

STEPS = 16  # For each process.
SAMPLES = 2048
LEAST_SAMPLES = 128
ROUNDS = 2  # Of turns.
LEARNING_RATE = 0.01
DENSE_LEARNING_RATE = 0.002
EPSILON = 1e-10
TELLING_TABLE = 8  # A sample's label is whether its id in this table is odd.
SAVED_AT_ONCE = 1 << 15  # Rows.


def labels_of(batch: Array) -> torch.Tensor:
    return torch.from_numpy(batch[:, BAG_STARTS[TELLING_TABLE]] % 2).float()


def _descend(optimizer: torch.optim.Optimizer, loss: torch.Tensor) -> None:
    optimizer.zero_grad()
    loss.backward()
    optimizer.step()


class Training(Recommender):
    name = "training"

    def __init__(self, settings: Settings, testbed: Testbed) -> None:
        super().__init__(settings, testbed)
        self.data_bytes += 4 * len(self.rows)  # Adagrad's sums.
        rng = settings.rng(2)
        self.turns = [self.draw(rng, LEAST_SAMPLES) for _ in range(ROUNDS * self.processes)]
        self._turn_losses = self._losses_in_one_process(self.turns)
        self.batches = in_threads(self._draw_batches, range(self.processes))
        self._steps_of_row = np.zeros(len(self.rows), np.int32)
        for batch in sum(self.batches, self.turns):
            self._steps_of_row[self.fused(batch)] += 1  # Once, however often it is in the batch.

    def _draw_batches(self, process: int) -> list[Array]:
        samples = min(self.settings.scaled(SAMPLES, LEAST_SAMPLES), SAMPLES)
        rng = self.settings.rng(1, process)
        steps = self.settings.scaled(STEPS, 4) * self.settings.rounds
        return [self.draw(rng, samples) for _ in range(steps)]

    def _losses_in_one_process(self, batches: list[Array]) -> list[float]:
        """By dense gradients, on a copy of the rows that these batches use."""
        ids, places = np.unique(self.fused(np.stack(batches)), return_inverse=True)
        rows, sums = torch.tensor(self.rows[ids], requires_grad=True), torch.zeros(len(ids), 1)
        model, losses = self.dense_model(), []
        optimizer = torch.optim.Adagrad(model.parameters(), DENSE_LEARNING_RATE)
        for batch, own in zip(batches, places):
            pooled = torch.cat([bag.sum(1) for bag in rows[own].split(BAG_IDS, 1)], 1)
            loss = loss_of(model(pooled), labels_of(batch))
            _descend(optimizer, loss)
            sums += rows.grad.square().mean(1, keepdim=True)
            rows.data -= LEARNING_RATE * rows.grad / (sums.sqrt() + EPSILON)
            rows.grad.zero_()
            losses.append(loss.item())
        return losses

    @staticmethod
    def variants() -> list[Any]:
        return [Local, LocalAtItsBest, AsToday, AtItsBest, OnParameterServer]

    def check(self, variant: "_Trains", results: list[Any]) -> None:
        """The turns have one right answer. Of the rest it checks what holds in any order."""
        losses = np.transpose(results).ravel()
        require(np.allclose(losses, self._turn_losses, 1e-3, 0), f"the turns' losses are {losses}")
        rows, sums = variant.checkpoint()
        in_parts(len(rows), 1 << 15, functools.partial(self._check_rows, rows, sums))

    def least_bytes(self) -> int:
        """A step changes each row that it read, so none is worth keeping. As many bytes go out."""
        in_turns = sum(len(np.unique(self.fused(batch))) for batch in self.turns)
        return int((self._steps_of_row.sum() - in_turns) * self.rows[0].nbytes)

    def _check_rows(self, rows: Array, sums: Array, part: slice) -> None:
        """A step moves a row by at most the learning rate, and its first by a known amount."""
        steps, sums = self._steps_of_row[part], sums[part]
        moved = np.sqrt(np.square(rows[part] - self.rows[part]).mean(1)) / LEARNING_RATE
        require(np.all(moved <= steps * 1.001), "a row moved further than its steps allow")
        require(np.all((sums > 0) == (steps > 0)), "a row's sum disagrees with its use")
        roots = np.sqrt(sums[steps == 1])
        is_right = np.allclose(moved[steps == 1], roots / (roots + EPSILON), 0, 1e-3)
        require(is_right, "a row that was used once did not make one step")


class _Trains(Variant):
    def __init__(self, program: Training) -> None:
        self.program = program

    def begin_run(self, run: contextlib.ExitStack) -> None:
        self._model = self.program.dense_model().share_memory()
        self._optimizer = torch.optim.Adagrad(self._model.parameters(), DENSE_LEARNING_RATE)
        self._optimizer.share_memory()
        self._barrier = FORK.Barrier(self.program.processes)

    def inputs(self, batch: Array) -> Any:
        """In the form that its lookups take."""
        return self.program.by_table(batch)

    @abc.abstractmethod
    def bags(self) -> Callable[[Any], torch.Tensor]:
        """Connects one process. Backward passes train the tables."""

    def feed(self, bags: Any, batches: list[Any]) -> Iterable[Any]:
        """The loop over the batches, each of which is its inputs and its labels."""
        return batches

    @abc.abstractmethod
    def save(self, bags: Any, process: int) -> None:
        """Every process calls it, once all have finished their steps."""

    @abc.abstractmethod
    def checkpoint(self) -> tuple[Array, Array]:
        """All rows, and Adagrad's sum for each, as they were saved."""

    def _train(self, bags: Any, batches: list[Any], report: Report) -> list[float]:
        """Behind a link, the next batch is looked up meanwhile, and so misses this one's step."""
        each: Any = one_ahead if self.program.testbed.has_links else map
        losses, pooled = [], each(bags, (ids for ids, _ in batches))
        for _, labels in self.feed(bags, batches):
            with report.phase("forward"):
                loss = loss_of(self._model(next(pooled)), labels)
            with report.phase("backward"):
                _descend(self._optimizer, loss)
            if isinstance(bags, _Collection):
                with report.phase("step"):
                    bags.optimizer.step()
                    bags.optimizer.zero_grad()
            losses.append(loss.item())
        return losses

    def prepare(self, process: int) -> Work:
        program, bags, losses = self.program, self.bags(), []
        for turn, batch in enumerate(program.turns):
            if turn % program.processes == process:
                losses += self._train(bags, [(self.inputs(batch), labels_of(batch))], Report())
            self._barrier.wait()
        batches = [(self.inputs(each), labels_of(each)) for each in program.batches[process]]

        def train(report: Report) -> None:
            report.result = losses
            self._train(bags, batches, report)
            self._barrier.wait()
            with report.phase("checkpoint"):
                self.save(bags, process)

        return train


class _SavesTables(_Trains):
    """Each process writes its part of every table to a file, a slice at a time."""

    tables: Sequence[Any]
    sums: Sequence[Any]

    def _path(self, process: int) -> Path:
        return self.program.testbed.folder / f"checkpoint-{process}"

    def _slices(self, tables: Sequence[Any], process: int) -> list[tuple[Any, slice]]:
        starts = [(each, at) for each in tables for at in range(0, len(each), SAVED_AT_ONCE)]
        own = starts[process::self.program.processes]
        return [(table, slice(start, start + SAVED_AT_ONCE)) for table, start in own]

    def save(self, bags: Any, process: int) -> None:
        with open(self._path(process), "wb") as file:
            for table, part in self._slices([*self.tables, *self.sums], process):
                file.write(table[part])

    def checkpoint(self) -> tuple[Array, Array]:
        program = self.program
        rows, sums = np.empty_like(program.rows), np.empty(len(program.rows), np.float32)

        def read(process: int) -> None:
            tables = program.tables(rows) + program.tables(sums)
            with open(self._path(process), "rb") as file:
                for table, part in self._slices(tables, process):
                    require(file.readinto(table[part]) == table[part].nbytes, "a file is short")
            self._path(process).unlink()

        in_threads(read, range(program.processes))
        return rows, sums


def _adagrad_step(sums: torch.Tensor, weights: torch.Tensor) -> None:
    """PyTorch has no row-wise Adagrad. `index_add_` is faster than its `coalesce`."""
    ids, places = torch.unique(weights.grad._indices()[0], return_inverse=True)
    gradient = torch.zeros(len(ids), WIDTH).index_add_(0, places, weights.grad._values())
    squares = gradient.square().mean(1)
    gradient /= (sums[ids] + squares).sqrt_().add_(EPSILON)[:, None]
    sums.index_add_(0, ids, squares)
    weights.data.index_add_(0, ids, gradient.mul_(-LEARNING_RATE))
    weights.grad = None


class Local(_SavesTables):
    name = "local"

    def __init__(self, program: Training) -> None:
        super().__init__(program)
        self._rows = shared_zeros(program.rows.shape, np.float32)
        self._sums = shared_zeros(len(program.rows), np.float32)
        self.tables, self.sums = program.tables(self._rows), program.tables(self._sums)

    def begin_run(self, run: contextlib.ExitStack) -> None:
        super().begin_run(run)
        rows = self.program.rows
        in_parts(len(rows), 1 << 16, lambda part: np.copyto(self._rows[part], rows[part]))
        self._sums[:] = 0

    def bags(self) -> Bags:
        touch(self._rows)
        touch(self._sums)
        modules = [local_bag(table, learns=True) for table in self.tables]
        for module, sums in zip(modules, self.sums):
            step = functools.partial(_adagrad_step, torch.from_numpy(sums))
            module.weight.register_post_accumulate_grad_hook(step)
        return Bags(modules)


def _named(kind: str, tables: Iterable[Any]) -> dict[str, Any]:
    return {f"{kind}-{index}": table for index, table in enumerate(tables)}


class _OnFairfetch(_Trains):
    def __init__(self, program: Training) -> None:
        super().__init__(program)
        self.server_pids = program.testbed.start_fairfetch()

    def begin_run(self, run: contextlib.ExitStack) -> None:
        super().begin_run(run)
        self._job = run.enter_context(self.program.testbed.job(self.program.local_bytes))

    def _stored(self, arrays: list[Array], **options: Any) -> list[fairfetch.Table]:
        """Another job stores them, so that this one's cache starts empty."""
        named = _named("trained", arrays)
        with self.program.testbed.job() as loader:
            for name, rows in named.items():
                loader.store(name, rows, replace=True, writable=True, **options)
        return list(map(self._job.table, named))


class AsToday(_OnFairfetch, _SavesTables):
    name = "fairfetch"

    def begin_run(self, run: contextlib.ExitStack) -> None:
        super().begin_run(run)
        program = self.program
        zeros = np.zeros((len(program.rows), 1), np.float32)
        opened = self._stored(program.tables(program.rows) + program.tables(zeros))
        self.tables, self.sums = opened[:len(opened) // 2], opened[len(opened) // 2:]

    def bags(self) -> Bags:
        return Bags([
            fairfetch.torch.EmbeddingBag(table, "sum", lr=LEARNING_RATE, adagrad=sums)
            for table, sums in zip(self.tables, self.sums)
        ])


class _Collection:
    """All the tables in one module, with their optimizer."""

    def __init__(self, tables: Sequence[Any]) -> None:
        self.module = fairfetch.torch.EmbeddingBagCollection(tables)
        self.optimizer = fairfetch.torch.RowWiseAdagrad([self.module], LEARNING_RATE, eps=EPSILON)

    def __call__(self, ids: list[torch.Tensor]) -> torch.Tensor:
        return self.module(ids, concatenate=True)

    def sums(self) -> list[Array]:
        return [each["rows"].numpy() for each in self.optimizer.state_dict()["state"][0]["tables"]]


class LocalAtItsBest(Local):
    name = "local-best"

    def begin_run(self, run: contextlib.ExitStack) -> None:
        super().begin_run(run)
        self._bags = _Collection(self.tables)  # Before the fork, so that all share its sums.

    def bags(self) -> Any:
        touch(self._rows)
        return self._bags

    def save(self, bags: _Collection, process: int) -> None:
        self.sums = bags.sums()
        super().save(bags, process)


class AtItsBest(_OnFairfetch):
    """One read and one step for all the tables. The checkpoint is a snapshot, at the servers."""

    name = "fairfetch-best"

    def begin_run(self, run: contextlib.ExitStack) -> None:
        super().begin_run(run)
        tables = self.program.tables(self.program.rows)
        self._tables = self._stored(tables, optimizer=fairfetch.torch.RowWiseAdagrad)

    def bags(self) -> _Collection:
        return _Collection(self._tables)

    def save(self, bags: _Collection, process: int) -> None:
        if process == 0:
            self._job.snapshot(_named("checkpoint", self._tables))

    def checkpoint(self) -> tuple[Array, Array]:
        """Restores it, as a program would that goes on from there."""
        names = list(_named("checkpoint", self._tables))
        tables = self._tables
        self._job.scatter([(each, [0, -1], np.nan) for each in tables])  # It must undo these.
        self._job.restore(dict(zip(tables, map(self._job.table, names))))
        self._job.delete_many(names)
        rows: list[Array] = in_threads(np.asarray, tables)
        return np.concatenate(rows), np.concatenate(_Collection(tables).sums()).ravel()


class _InTurn:
    """A lookup keeps its rows and its connection until its step, so one ahead needs others."""

    def __init__(self, table: RemoteTable, count: int) -> None:
        self.connections = [Connection(table) for _ in range(count)]
        self._turns = itertools.cycle([FusedBags(each, LEARNING_RATE) for each in self.connections])

    def __call__(self, ids: Array) -> torch.Tensor:
        return next(self._turns)(ids)


class OnParameterServer(_Trains):
    name = "parameter-server"

    def __init__(self, program: Training) -> None:
        super().__init__(program)
        self._table = RemoteTable(program.testbed.start_parameter_servers(), program.rows)
        self.server_pids = [server.pid for server in self._table.servers]

    def begin_run(self, run: contextlib.ExitStack) -> None:
        super().begin_run(run)
        self._table.load(self.program.rows)

    def inputs(self, batch: Array) -> Array:
        return self.program.fused(batch)

    def bags(self) -> _InTurn:
        return _InTurn(self._table, 2 if self.program.testbed.has_links else 1)

    def feed(self, bags: _InTurn, batches: list[Any]) -> Iterable[Any]:
        yield from batches
        for connection in bags.connections:
            connection.tell_all(Operation.WAIT)

    def save(self, bags: _InTurn, process: int) -> None:
        if process == 0:
            bags.connections[0].tell_all(Operation.SAVE)

    def checkpoint(self) -> tuple[Array, Array]:
        return self._table.saved()
