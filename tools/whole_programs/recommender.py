"""The model that training and serving share: MLPerf's DLRM v2, with smaller tables."""

from typing import Any, Sequence

import numpy as np
import torch
from arrays import Array, popular_ids, random_rows
from program import Program, Settings
from testbed import Testbed

TABLE_ROWS = (
    40_000_000, 39_060, 17_295, 7_424, 20_265, 3, 7_122, 1_543, 63, 40_000_000, 3_067_956, 405_282,
    10, 2_209, 11_938, 155, 4, 976, 14, 40_000_000, 40_000_000, 40_000_000, 590_152, 12_973, 108, 36
)
BAG_IDS = (3, 2, 1, 2, 6, 1, 1, 1, 1, 7, 3, 8, 1, 6, 9, 5, 1, 1, 1, 12, 100, 27, 10, 3, 1, 1)
BAG_STARTS = np.cumsum((0,) + BAG_IDS)
MOST_ROWS = 2_000_000
WIDTH = 64
HIDDEN = 128


class Recommender(Program):
    """A batch is an array with a row of 214 ids for each sample: 26 bags, one after the other."""

    processes = 4

    def __init__(self, settings: Settings, testbed: Testbed) -> None:
        super().__init__(settings, testbed)
        self.table_rows = [min(rows, settings.scaled(MOST_ROWS, 100)) for rows in TABLE_ROWS]
        self._table_starts = np.cumsum([0] + self.table_rows)
        self.rows = random_rows(settings.rng(0), sum(self.table_rows), WIDTH, 0.05)
        self.data_bytes = self.rows.nbytes

    def tables(self, fused: Array) -> list[Array]:
        """Views of an array that has all tables' rows."""
        return np.split(fused, self._table_starts[1:-1])

    def draw(self, rng: np.random.Generator, samples: int) -> Array:
        bags = zip(self.table_rows, BAG_IDS)
        return np.hstack([popular_ids(rng, rows, (samples, ids)) for rows, ids in bags])

    def by_table(self, batch: Array) -> list[torch.Tensor]:
        return [torch.tensor(ids) for ids in np.split(batch, BAG_STARTS[1:-1], axis=1)]

    def fused(self, batch: Array) -> Array:
        """As rows of one table."""
        ids: Array = batch + np.repeat(self._table_starts[:-1], BAG_IDS)
        return ids

    def dense_model(self) -> torch.nn.Module:
        torch.manual_seed(self.settings.seed)
        layers = torch.nn.Linear(len(BAG_IDS) * WIDTH, HIDDEN), torch.nn.Linear(HIDDEN, 1)
        return torch.nn.Sequential(layers[0], torch.nn.ReLU(), layers[1], torch.nn.Flatten(0))


class Bags:
    """Pools a batch from `by_table`, with a module for each table."""

    def __init__(self, modules: Sequence[Any]) -> None:
        self.modules = modules

    def __call__(self, ids: list[torch.Tensor]) -> torch.Tensor:
        return torch.cat([module(each) for module, each in zip(self.modules, ids)], 1)


def local_bag(table: Array, *, learns: bool) -> torch.nn.Module:
    weights = torch.from_numpy(table)
    return torch.nn.EmbeddingBag.from_pretrained(weights, not learns, mode="sum", sparse=True)
