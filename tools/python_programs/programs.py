"""Whole programs. Each makes its data, and runs on any store to a result that can be compared."""

from pathlib import Path
from typing import Any, Callable

import duckdb
import numpy as np
import pyarrow.parquet
import torch
import torch_geometric
from numpy.typing import NDArray
from stores import Arrays, Local

import fairfetch
import fairfetch.pyg
import fairfetch.torch

Run = Callable[[], list[float]]


def popular(random: np.random.Generator, count: int, shape: tuple[int, ...]) -> NDArray[np.int64]:
    """Numbers below `count` by Zipf's law with the exponent 0.9, the popular ones scattered."""
    ranks = (1 + random.random(shape) * ((count + 1) ** 0.1 - 1)) ** 10 - 1
    ids: NDArray[np.int64] = random.permutation(count)[ranks.astype(np.int64)]
    return ids


class Program:
    workers = 1
    writes = False
    arrays: Arrays

    def __init__(self, random: np.random.Generator, folder: Path) -> None:
        raise NotImplementedError

    def prepare(self, store: Local, worker: int) -> Run:
        raise NotImplementedError


class Inference(Program):
    """A recommender: 256 requests of 8 bags of 10 ids, in 2M rows of 256 bytes, then an MLP."""

    batches = 300
    looks_ahead = True

    def __init__(self, random: np.random.Generator, folder: Path) -> None:
        rows = 2 << 20
        self.arrays = {"items": random.random((rows, 64), np.float32) - np.float32(0.5)}
        self.ids = torch.from_numpy(popular(random, rows, (self.workers, self.batches, 2048, 10)))

    def model(self, store: Local, **training: Any) -> tuple[Any, Any]:
        table, layer = store.table("items"), torch.nn.Linear
        relu = torch.nn.ReLU()
        head = torch.nn.Sequential(layer(512, 512), relu, layer(512, 256), relu, layer(256, 1))
        if not isinstance(table, np.ndarray):
            return fairfetch.torch.EmbeddingBag(table, "sum", **training), head
        weights = torch.from_numpy(table.copy() if training else table)
        options = {"freeze": not training, "mode": "sum", "sparse": True}
        return torch.nn.EmbeddingBag.from_pretrained(weights, **options), head

    def loader(self, worker: int, items: Any) -> Any:
        takes_hints = self.looks_ahead and hasattr(items, "hint")
        return fairfetch.Lookahead(self.ids[worker], items) if takes_hints else self.ids[worker]

    def prepare(self, store: Local, worker: int) -> Run:
        items, head = self.model(store)

        def run() -> list[float]:
            with torch.inference_mode():
                batches = self.loader(worker, items)
                return [float(head(items(ids).view(256, 512)).abs().sum()) for ids in batches]

        return run


class NoLookahead(Inference):
    looks_ahead = False


class FourWorkers(Inference):
    workers = 4


class Training(Inference):
    """The same model, by SGD."""

    batches = 100
    writes = True

    def prepare(self, store: Local, worker: int) -> Run:
        items, head = self.model(store, lr=0.02)
        optimizer = torch.optim.SGD([*items.parameters(), *head.parameters()], lr=0.02)

        def step(ids: torch.Tensor) -> float:
            labels = (ids[::8, :1] % 2).float()
            scores = head(items(ids).view(256, 512))
            loss = torch.nn.functional.binary_cross_entropy_with_logits(scores, labels)
            optimizer.zero_grad()
            loss.backward()
            optimizer.step()
            return float(loss.detach())

        return lambda: list(map(step, self.loader(worker, items)))


class Walks(Program):
    """Nothing but walks: 8,192 walkers of 40 steps, among 1M vertices and 32M edges."""

    def __init__(self, random: np.random.Generator, folder: Path) -> None:
        vertices = 1 << 20
        degrees = np.minimum(16 * (1 + random.pareto(2, vertices)), 10_000).astype(np.int64)
        indices = np.repeat(np.arange(vertices, dtype=np.int32), degrees)
        self.arrays = {
            "indptr": np.concatenate([[0], np.cumsum(degrees)]),
            "indices": indices[random.integers(len(indices), size=len(indices))],
        }
        self.seeds = random.permutation(vertices)

    def graph(self, store: Local) -> fairfetch.Graph:
        return fairfetch.Graph(store.table("indptr"), store.table("indices"))

    def prepare(self, store: Local, worker: int) -> Run:
        graph, batches = self.graph(store), enumerate(self.seeds.reshape(-1, 8192)[:8])
        return lambda: [float(graph.walk(starts, 40, rng=n).sum() % 9973) for n, starts in batches]


class GraphSage(Walks):
    """Trains on that graph, with features of 512 bytes: 512 seeds, and fan-outs of 10 and 5."""

    def __init__(self, random: np.random.Generator, folder: Path) -> None:
        super().__init__(random, folder)
        self.arrays["features"] = random.random((len(self.seeds), 128), np.float32)

    def prepare(self, store: Local, worker: int) -> Run:
        features = store.table("features")
        if isinstance(features, np.ndarray):
            features = torch.from_numpy(features)
        loader = fairfetch.pyg.NeighborLoader(
            fairfetch.pyg.FeatureStore({"x": features}),
            self.graph(store),
            [10, 5],
            self.seeds[:50 * 512],
            batch_size=512,
        )
        model = torch_geometric.nn.GraphSAGE(128, 32, num_layers=2, out_channels=16)
        optimizer = torch.optim.Adam(model.parameters())

        def step(batch: Any) -> float:
            scores = model(
                batch.x,
                batch.edge_index,
                num_sampled_nodes_per_hop=batch.num_sampled_nodes,
                num_sampled_edges_per_hop=batch.num_sampled_edges,
            )
            loss = torch.nn.functional.cross_entropy(scores[:512], batch.n_id[:512] % 16)
            optimizer.zero_grad()
            loss.backward()
            optimizer.step()
            return float(loss.detach())

        return lambda: list(map(step, loader))


class DuckDb(Program):
    """A summary, a filter and a top ten over 16M order lines in Parquet, twice, in four threads."""

    queries = [
        "select flag, sum(quantity), sum(price * (1 - discount)), avg(discount) from lines "
        "where day < 2400 group by flag order by flag",
        "select sum(price * discount) from lines "
        "where day between 365 and 729 and discount between 0.05 and 0.07 and quantity < 24",
        "select supplier, sum(price) as total, max(part), max(customer) from lines "
        "group by supplier order by total desc limit 10",
    ]

    def __init__(self, random: np.random.Generator, folder: Path) -> None:
        self.path, count = folder / "lines.parquet", 16 << 20
        ends = {"flag": 6, "quantity": 50, "day": 2500, "supplier": 10_000, "part": 1 << 22}
        columns: Arrays = {name: random.integers(end, size=count) for name, end in ends.items()}
        columns["customer"] = random.integers(1 << 24, size=count)
        columns["price"] = random.integers(10_000_000, size=count) / 100
        columns["discount"] = random.integers(11, size=count) / 100
        pyarrow.parquet.write_table(pyarrow.table(columns), self.path)
        self.arrays = {self.path.name: np.fromfile(self.path, np.uint8)}

    def prepare(self, store: Local, worker: int) -> Run:
        filesystem, address = store.file(self.path.name, self.path)
        database = duckdb.connect(config={"threads": 4, "enable_external_file_cache": False})
        if filesystem is not None:
            database.register_filesystem(filesystem)

        def run() -> list[float]:
            database.read_parquet(address).create_view("lines")
            rows = (row for query in 2 * self.queries for row in database.sql(query).fetchall())
            return [float(value) for row in rows for value in row]

        return run


class PyArrow(DuckDb):
    """Reads all of that file twice, by row group, in four threads."""

    def prepare(self, store: Local, worker: int) -> Run:
        filesystem, address = store.file(self.path.name, self.path)
        pyarrow.set_cpu_count(4)

        def run() -> list[float]:
            file = pyarrow.parquet.ParquetFile(address, filesystem=filesystem)
            groups = map(file.read_row_group, 2 * list(range(file.num_row_groups)))
            return [float(column.to_numpy().sum()) for group in groups for column in group.columns]

        return run


PROGRAMS: dict[str, type[Program]] = {
    "inference": Inference,
    "unhinted": NoLookahead,
    "workers": FourWorkers,
    "training": Training,
    "sage": GraphSage,
    "walks": Walks,
    "duckdb": DuckDb,
    "pyarrow": PyArrow,
}
