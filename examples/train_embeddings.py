"""Trains a recommender whose item vectors are in far memory, in bfloat16. Needs PyTorch.

    python3 train_embeddings.py

A user likes a basket if most of its items are good. The model has to find out which are.
"""

import torch

import fairfetch
import fairfetch.torch

ITEMS, WIDTH, BASKETS = 2_000, 32, 20_000


def main() -> None:
    torch.manual_seed(0)
    is_good = torch.rand(ITEMS) < 0.5
    baskets = torch.randint(ITEMS, (BASKETS, 5))
    liked = (is_good[baskets].sum(1, keepdim=True) > 2).float()
    loader = torch.utils.data.DataLoader(
        torch.utils.data.TensorDataset(baskets, liked), batch_size=500, shuffle=True
    )

    with fairfetch.Job() as job:
        start = fairfetch.torch.as_array(torch.zeros(ITEMS, WIDTH, dtype=torch.bfloat16))
        table = job.store("train-embeddings/items", start, writable=True, replace=True)
        items = fairfetch.torch.EmbeddingBag(table, "sum", lr=10.0)  # backward() updates it.
        head = torch.nn.Linear(WIDTH, 1)
        optimizer = torch.optim.SGD(head.parameters(), lr=0.1)

        for _ in range(3):
            for ids, labels in fairfetch.Lookahead(loader, {items: 0}):
                scores = head(items(ids).float())
                optimizer.zero_grad()
                torch.nn.functional.binary_cross_entropy_with_logits(scores, labels).backward()
                optimizer.step()

        with torch.no_grad():
            guesses = head(items(baskets).float()) > 0
        print(f"accuracy {(guesses == liked).float().mean():.3f}")


if __name__ == "__main__":
    main()
