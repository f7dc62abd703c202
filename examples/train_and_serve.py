"""Trains a recommender on one node, while another node serves the same tables. Needs PyTorch.

    python3 train_and_serve.py [FILE]

Each line of the file has a user and then the items that the user bought, in order, as the Amazon
review sequences of S3-Rec do. With no file, it makes such data up. The model guesses the next item
from those before it. Each user's last item is kept from training. The server ranks it among 99
random items, and prints how often it is in the top ten, which by chance is 0.1.
"""

import argparse
import multiprocessing
from pathlib import Path
from typing import Any

import numpy as np
import torch

import fairfetch
import fairfetch.torch

WIDTH, HISTORY, BATCH = 64, 5, 1024
NAMES = "train-and-serve/bought-before", "train-and-serve/bought-next"

Sample = list[int]  # Some items, and last the one that followed them.


def made_up_users() -> list[list[int]]:
    """Each buys from one of 50 shelves of 100 items, of which a few are popular."""
    rng = np.random.default_rng(0)
    shelves = zip(rng.integers(50, size=3000), rng.integers(3, 15, 3000))
    return [(shelf + 50 * (100 * rng.random(n) ** 2).astype(int)).tolist() for shelf, n in shelves]


def scores(model: torch.nn.Module, samples: list[Sample], others: torch.Tensor) -> torch.Tensor:
    """For each sample, that of its true next item and then those of the others. One round trip."""
    before = torch.tensor([item for sample in samples for item in sample[:-1]])
    offsets = torch.tensor([0] + [len(sample) - 1 for sample in samples[:-1]]).cumsum(0)
    candidates = torch.cat([torch.tensor([sample[-1] for sample in samples]), others])
    users, items = model([(before, offsets), candidates[:, None]])
    true, false = items.split([len(samples), len(others)])
    return torch.cat([(users * true).sum(1, keepdim=True), users @ false.T], 1)


def serve(samples: list[Sample], is_serving: Any, has_trained: Any) -> None:
    """It never reloads anything: its cached rows are dropped as the trainer writes them."""
    with fairfetch.Job(node=1, local_bytes=2 << 20) as job, torch.no_grad():
        model = fairfetch.torch.EmbeddingBagCollection(map(job.table, NAMES), "mean")
        items, is_last = len(model.tables[0]), False
        while True:
            hits = 0
            for at in range(0, len(samples), 256):
                found = scores(model, samples[at:at + 256], torch.randint(items, (99,)))
                hits += int(((found[:, 1:] >= found[:, :1]).sum(1) < 10).sum())
            print(f"served: {hits / len(samples):.3f} in the top ten", flush=True)
            is_serving.set()
            if is_last:
                return
            is_last = has_trained.wait(0.5)


def train(model: torch.nn.Module, samples: list[Sample], items: int, epochs: int) -> None:
    optimizer = fairfetch.torch.RowWiseAdagrad([model], lr=0.1)
    for _ in range(epochs):
        for chosen in torch.randperm(len(samples)).split(BATCH):
            batch = [samples[each] for each in chosen.tolist()]
            loss = -scores(model, batch, torch.randint(items, (512,))).log_softmax(1)[:, 0].mean()
            optimizer.zero_grad()
            loss.backward()
            optimizer.step()  # Every node sees it from here on.


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("file", type=Path, nargs="?")
    parser.add_argument("--epochs", type=int, default=4)
    options = parser.parse_args()
    lines = options.file.read_text().splitlines() if options.file else []
    users = [list(map(int, line.split()[1:])) for line in lines] or made_up_users()
    users = [user for user in users if len(user) > 1]
    items = 1 + max(item for user in users for item in user)
    known = [user[:end][-HISTORY - 1:] for user in users for end in range(2, len(user))]

    with fairfetch.Job() as job:
        starts = {name: 0.01 * torch.randn(items, WIDTH) for name in NAMES}
        tables = [
            job.store(*each, writable=True, replace=True, optimizer=fairfetch.torch.RowWiseAdagrad)
            for each in starts.items()
        ]
        spawn = multiprocessing.get_context("spawn")
        is_serving, has_trained = spawn.Event(), spawn.Event()
        requests = [user[-HISTORY - 1:] for user in users]
        server = spawn.Process(target=serve, args=(requests, is_serving, has_trained), daemon=True)
        server.start()
        while server.is_alive() and not is_serving.wait(0.1):
            pass
        train(fairfetch.torch.EmbeddingBagCollection(tables, "mean"), known, items, options.epochs)
        has_trained.set()
        server.join()
    raise SystemExit(server.exitcode)


torch.manual_seed(0)  # In both processes.
torch.set_num_threads(1)

if __name__ == "__main__":
    main()
