"""One step by the mean gradient of all the ranks of a process group, on tables that they share.

A rule needs a row's whole gradient in one place, so each row has one rank that sums and stores it.
"""

import pickle
from typing import Any, Iterable, NamedTuple

import numpy as np
import torch
from torch import distributed

from fairfetch._core.abi import Error
from fairfetch._interop.tensors import as_array, as_tensor
from fairfetch._tables.row_steps import Write, in_doubt
from fairfetch._tables.snapshots import one_step
from fairfetch._torch.steps import Gradient, Rule, extremes_of, summed


class Share(NamedTuple):
    """Of one module's mean gradient."""

    gradients: list[Gradient]  # Of this rank's rows.
    overflows: torch.Tensor  # Some numbers that aren't finite, if any rank has found one.


class Ranks(NamedTuple):
    """All of them must make the same calls."""

    group: Any
    device: torch.device

    def _exchange(self, messages: list[Any]) -> list[Any]:
        """Sends each rank its message, and gives the one from each. PyTorch needs tensors."""
        pickles = list(map(pickle.dumps, messages))
        lengths = list(map(len, pickles))
        coming = torch.tensor(lengths, device=self.device)
        distributed.all_to_all_single(coming, coming.clone(), group=self.group)
        sent = torch.frombuffer(bytearray().join(pickles), dtype=torch.uint8).to(self.device)
        received = sent.new_empty(int(coming.sum()))
        distributed.all_to_all_single(received, sent, coming.tolist(), lengths, self.group)
        return [pickle.loads(each.numpy().data) for each in received.cpu().split(coming.tolist())]

    def tell_all(self, message: Any) -> list[Any]:
        return self._exchange([message] * self.group.size())

    def share_out(self, modules: list[tuple[list[Rule], list[Gradient]]]) -> list[Share]:
        """Takes the rules of each module, and the gradients that this rank has found for it."""
        found = [summed(gradients) for _, gradients in modules]
        by_key = {
            (place, rule.key): rule
            for place, (rules, _) in enumerate(modules)
            for rule in rules + [each.rule for each in found[place]]
        }
        if any(isinstance(rule.table, np.ndarray) for rule in by_key.values()):
            raise RuntimeError(
                "the ranks of DistributedDataParallel can't share an array: store it as a table"
            )
        ranks = self.group.size()
        sent: list[list[Any]] = [[] for _ in range(ranks)]
        for place, gradients in enumerate(found):
            for each in gradients:
                owners, means = each.ids % ranks, as_array(each.values / ranks)
                for rank, parts in enumerate(sent):
                    chosen = np.flatnonzero(owners == rank)
                    parts.append((place, each.rule.key, each.ids[chosen], means[chosen]))
        overflows = [each[~each.isfinite()].tolist() for each in map(extremes_of, found)]
        reports = self._exchange([(set(by_key), overflows, each) for each in sent])
        require_agreement([keys for keys, _, _ in reports])
        received: list[list[Gradient]] = [[] for _ in modules]
        for place, key, ids, means in (part for _, _, parts in reports for part in parts):
            received[place].append(Gradient(by_key[place, key], ids, as_tensor(means)))
        return [
            Share(summed(gradients), torch.tensor([x for _, of, _ in reports for x in of[place]]))
            for place, gradients in enumerate(received)
        ]

    def store(self, tables: Iterable[Any], store_own: Write) -> None:
        """Returns once every rank has stored its rows. If one raises, all do.

        No rank's part ends before all are stored, so a snapshot has all of them or none. A rank
        that wrote nothing can't say so, since others may have written.
        """
        step = one_step(tables, begins=False)

        def begin_and_store() -> None:
            step.begin()
            store_own()

        with step:
            self._together(begin_and_store)
            self._together(step.end)  # It fails in a rank whose node was out of touch meanwhile.

    def _together(self, write: Write) -> None:
        try:
            write()
        except Error as error:
            self.tell_all(failure := in_doubt(f"rank {self.group.rank()} failed: {error}"))
            raise failure from error
        except Exception as error:
            reason = f"rank {self.group.rank()} failed to store its part of a step: {error}"
            self.tell_all(RuntimeError(reason))
            raise
        if failures := [each for each in self.tell_all(None) if each]:
            raise failures[0]


def require_agreement(plans: list[Any]) -> None:
    if any(each != plans[0] for each in plans):
        raise RuntimeError(
            "the ranks of DistributedDataParallel must train the same tables with the same lr: "
            "store each table once, and open it by name in every rank"
        )
