"""One step by the mean gradient of all the ranks of a process group, on tables that they share.

Adagrad needs a row's whole gradient in one place, so each row has one rank that sums and stores it.
"""

import pickle
from typing import Any

import numpy as np
import torch
from torch import distributed

from ._steps import Gradient, Rule, summed, take_steps, why_not_to_step, widened
from ._tensors import as_array, as_tensor


def _exchange(group: Any, device: torch.device, messages: list[Any]) -> list[Any]:
    """Sends each rank its message, and gives the one from each. PyTorch has this for tensors."""
    pickles = list(map(pickle.dumps, messages))
    lengths = list(map(len, pickles))
    coming = torch.tensor(lengths, device=device)
    distributed.all_to_all_single(coming, coming.clone(), group=group)
    sent = torch.frombuffer(bytearray().join(pickles), dtype=torch.uint8).to(device)
    received = sent.new_empty(int(coming.sum()))
    distributed.all_to_all_single(received, sent, coming.tolist(), lengths, group)
    return [pickle.loads(each.numpy().data) for each in received.cpu().split(coming.tolist())]


def step_together(
    group: Any, device: torch.device, rules: list[Rule], gradients: list[Gradient]
) -> None:
    """Returns once every rank has stored its rows. If one raises, all do."""
    ranks, own = group.size(), summed(gradients)
    by_key = {rule.key: rule for rule in rules + [each.rule for each in own]}
    shares: list[list[Any]] = [[] for _ in range(ranks)]
    for rule, ids, values in own:
        owners, means = ids % ranks, as_array(widened(values) / ranks)
        for rank, share in enumerate(shares):
            chosen = np.flatnonzero(owners == rank)
            share.append((rule.key, ids[chosen], means[chosen]))
    objection = why_not_to_step(own)
    reports = _exchange(group, device, [(set(by_key), objection, each) for each in shares])
    for keys, objection, _ in reports:
        if keys != set(by_key):
            raise RuntimeError(
                "the ranks of DistributedDataParallel must train the same tables with the same lr: "
                "store each table once, and open it by name in every rank"
            )
        if objection:
            raise RuntimeError(objection)
    parts = (part for _, _, share in reports for part in share)
    try:
        take_steps(Gradient(by_key[key], ids, as_tensor(means)) for key, ids, means in parts)
    except Exception as error:
        _exchange(group, device, [f"rank {group.rank()} failed to store a step: {error}"] * ranks)
        raise
    if failure := next(filter(None, _exchange(group, device, [None] * ranks)), None):
        raise RuntimeError(failure)
