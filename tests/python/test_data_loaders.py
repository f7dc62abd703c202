"""Lookahead gives the batches of PyTorch's loaders that a plain loop would."""

import pytest
import torch
from test_lookahead import Recorder
from torch.utils import data

import fairfetch

pytestmark = pytest.mark.filterwarnings("error:Lookahead")

IDS = torch.arange(12)


class Subclass(data.DataLoader):
    pass


@pytest.mark.parametrize(
    "batches",
    [
        IDS.view(6, 2),
        data.DataLoader(IDS, 2),
        Subclass(IDS, 2),
        data.DataLoader(IDS, batch_sampler=data.BatchSampler(data.SequentialSampler(IDS), 2, True)),
        data.DataLoader(IDS, 2, num_workers=1),
        data.DataLoader(IDS, 2, num_workers=1, collate_fn=torch.stack),
    ],
)
def test_what_is_hinted_ahead_with_no_keyword(batches):
    target = Recorder()
    seen = [(ids.tolist(), len(target.hints)) for ids in fairfetch.Lookahead(batches, target)]
    assert seen == [([2 * n, 2 * n + 1], min(n + 3, 6)) for n in range(6)]


class Popped(data.IterableDataset):
    def __init__(self, work):
        self.work = work

    def __iter__(self):
        while self.work:
            yield self.work.pop(0)


@pytest.mark.parametrize(
    "loader_of",
    [
        lambda work: data.DataLoader(Popped(work)),
        lambda work: data.DataLoader(IDS, sampler=work),
        lambda work: data.DataLoader(IDS, batch_sampler=([n] for n in Popped(work))),
    ],
)
def test_a_loader_may_follow_what_the_loop_does(loader_of):
    work, reached = [0], []
    with pytest.warns(UserWarning, match="doesn't read ahead"):
        batches = fairfetch.Lookahead(loader_of(work), Recorder())
    for (vertex,) in batches:
        reached.append(int(vertex))
        if vertex < 11:
            work.append(int(vertex) + 1)
    assert reached == IDS.tolist()


def test_a_collator_may_reuse_its_buffer():
    buffer = torch.zeros(1, dtype=torch.long)
    loader = data.DataLoader(IDS, collate_fn=lambda rows: torch.stack(rows, out=buffer))
    with pytest.warns(UserWarning, match="doesn't read ahead"):
        assert [int(ids) for ids in fairfetch.Lookahead(loader, Recorder())] == IDS.tolist()


def test_a_worker_may_refill_a_ring_that_is_long_enough_for_a_plain_loop():
    ring = torch.zeros(4, 1, dtype=torch.long).share_memory_()
    loader = data.DataLoader(IDS, num_workers=1, collate_fn=lambda n: ring[n[0] % 4].fill_(n[0]))
    assert [int(ids) for ids in fairfetch.Lookahead(loader, Recorder(), 6)] == IDS.tolist()


def test_a_copy_of_a_slice_takes_no_more_than_the_slice():
    whole = torch.arange(1000)
    slices = ({"ids": whole[n:n + 2]} for n in range(3))
    copies = [each["ids"] for each in fairfetch.Lookahead(slices, {}, copy=True)]
    whole.zero_()
    assert [each.tolist() for each in copies] == [[0, 1], [1, 2], [2, 3]]
    assert {each.untyped_storage().nbytes() for each in copies} == {16}
