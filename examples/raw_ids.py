"""Trains two towers on 64-bit hashes, while another node serves them. Needs PyTorch.

    python3 raw_ids.py serve &
    python3 raw_ids.py train

The trainer saves a checkpoint every 50 steps. Kill it and start it again, and it goes on from the
latest. The server carries on meanwhile, and prints how often it puts an item that a user likes
above a random one, which by chance is 0.5. The users and their tastes are made up.
"""

import argparse
import hashlib
import time

import numpy as np
import torch

import fairfetch
from fairfetch.torch import EmbeddingBagCollection, RowWiseAdagrad

FOLDER, NAMES = "raw-ids/", ("users", "items")
CHECKPOINTS = FOLDER + "checkpoints/"
USERS, ITEMS, SHELVES, WIDTH, BATCH = 5000, 2000, 20, 32, 1024


def hashes(kind: str, count: int) -> torch.Tensor:
    digests = (hashlib.blake2b(f"{kind} {each}".encode(), digest_size=8) for each in range(count))
    return torch.tensor(np.frombuffer(b"".join(each.digest() for each in digests), np.int64))


USER_IDS, ITEM_IDS = hashes("user", USERS), hashes("item", ITEMS)


def margins(model: torch.nn.Module, seed: int) -> torch.Tensor:
    """By how much each user's item scores above a random one. Each user likes one shelf."""
    random = np.random.default_rng(seed)
    users, others = random.integers(USERS, size=BATCH), random.integers(ITEMS, size=BATCH)
    liked = users % SHELVES + SHELVES * random.integers(ITEMS // SHELVES, size=BATCH)
    items = ITEM_IDS[np.concatenate([liked, others])]
    tastes, goods = model([USER_IDS[users, None], items[:, None]])  # One round trip.
    first, second = (tastes * goods.view(2, BATCH, WIDTH)).sum(2)
    return first - second


def open_tables(job: fairfetch.Job) -> dict[str, fairfetch.KeyedTable]:
    """Whichever program comes first makes them."""
    return {x: job.keyed_table(FOLDER + x, WIDTH, optimizer=RowWiseAdagrad) for x in NAMES}


def train(job: fairfetch.Job, steps: int) -> None:
    tables = open_tables(job)
    model = EmbeddingBagCollection(tables.values())
    optimizer = RowWiseAdagrad([model], lr=0.1)
    saved = [int(each.name.split("/")[2]) for each in job.entries(CHECKPOINTS, by_folder=True)]
    if done := max(saved, default=0):
        job.restore({tables[name]: job.table(f"{CHECKPOINTS}{done}/{name}") for name in NAMES})
    print(f"starting after step {done}", flush=True)
    for step in range(done + 1, steps + 1):
        torch.nn.functional.softplus(-margins(model, step)).mean().backward()
        optimizer.step()  # Every node sees it from here on.
        optimizer.zero_grad()
        if step % 50 == 0:
            job.snapshot({f"{CHECKPOINTS}{step}/{name}": tables[name] for name in NAMES})
            job.delete_many(f"{CHECKPOINTS}{each}/{name}" for each in saved for name in NAMES)
            saved = [step]
            print(f"saved step {step}, with {len(tables['users'])} users", flush=True)


def serve(job: fairfetch.Job) -> None:
    """It never reloads anything, and makes no row for an id that the trainer has yet to meet."""
    model = EmbeddingBagCollection(open_tables(job).values()).requires_grad_(False)
    while True:
        print(f"served: {(margins(model, 0) > 0).float().mean():.3f} right", flush=True)
        time.sleep(0.2)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("role", choices=["train", "serve"])
    parser.add_argument("--steps", type=int, default=300)
    options = parser.parse_args()
    torch.set_num_threads(1)
    with fairfetch.Job(node=0 if options.role == "train" else 1) as job:
        train(job, options.steps) if options.role == "train" else serve(job)


if __name__ == "__main__":
    main()
