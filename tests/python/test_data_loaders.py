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


def relabelled(loader_of, wrap):
    """What a loop gets that edits its data, draws random numbers, and leaves a pass early."""
    torch.manual_seed(0)
    ids, own, seen = torch.arange(12), torch.Generator().manual_seed(1), []
    batches = wrap(loader_of(ids, own))
    for steps in 9, 4, 9:
        for _, batch in zip(range(steps), batches):
            seen += [batch[0].tolist(), float(torch.rand(())), float(torch.rand((), generator=own))]
            ids += 100
    return seen


def pairs(ids):
    return data.TensorDataset(ids, ids)


@pytest.mark.parametrize(
    "loader_of",
    [
        lambda ids, own: data.DataLoader(pairs(ids), 2, shuffle=True),
        lambda ids, own: data.DataLoader(pairs(ids), 2, shuffle=True, generator=own),
        lambda ids, own: data.DataLoader(data.Subset(pairs(ids), [7, 5, 3, 1, 0]), 2),
        lambda ids, own: data.DataLoader([(ids[n],) for n in range(12)], 2, drop_last=True),
        lambda ids, own: data.DataLoader(
            pairs(ids) + pairs(ids), 2, sampler=data.WeightedRandomSampler([1] * 24, 12, True, own)
        ),
    ],
)
def test_a_loader_with_no_workers_stays_in_step_with_the_loop(loader_of):
    target = Recorder()
    seen = relabelled(loader_of, lambda loader: fairfetch.Lookahead(loader, {target: 0}))
    assert seen == relabelled(loader_of, lambda loader: loader)
    first_pass = seen[::3][:len(loader_of(IDS, None))]
    assert [[int(n) % 100 for n in ids] for ids in target.hints[:len(first_pass)]] == [
        [n % 100 for n in ids] for ids in first_pass
    ]


@pytest.mark.parametrize("length", [12, 3])
def test_a_loop_may_change_its_samplers_list(length):
    def epoch(wrap):
        torch.manual_seed(1)
        chosen, seen = list(range(12)), []
        for batch in wrap(data.DataLoader(range(99), 2, sampler=data.SubsetRandomSampler(chosen))):
            seen.append(batch.tolist())
            chosen[:] = range(len(seen), len(seen) + length)
            chosen += range(12 - length)
        return seen

    target = Recorder()
    assert epoch(lambda loader: fairfetch.Lookahead(loader, target)) == (plain := epoch(iter))
    assert list(map(int, target.hints[0])) == plain[0] and len(target.hints) == len(plain)


class Faulty(data.TensorDataset):
    def __getitem__(self, index):
        return 1 // (index != 4) * index


@pytest.mark.parametrize("options", [{"reuses_memory": False}, {"copy": True}])
def test_a_batch_that_fails_costs_only_itself(options):
    batches, seen = iter(fairfetch.Lookahead(data.DataLoader(Faulty(IDS)), {}, **options)), []
    with pytest.raises(ZeroDivisionError):
        seen.extend(map(int, batches))
    assert seen + [4, *map(int, batches)] == IDS.tolist()


def test_a_pass_that_was_interrupted_never_says_that_it_is_over():
    class Interrupted(Recorder):
        def hint(self, ids):
            if 6 in ids:
                raise KeyboardInterrupt

    for source in IDS.view(6, 2), data.DataLoader(IDS, 2), data.DataLoader(IDS, 2, num_workers=1):
        batches = iter(fairfetch.Lookahead(source, Interrupted()))
        with pytest.raises(KeyboardInterrupt):
            list(batches)
        with pytest.raises(RuntimeError, match="ended by KeyboardInterrupt"):
            next(batches)


class Noisy(data.TensorDataset):
    def __getitem__(self, index):
        return (self.tensors[0][index] + torch.rand(()),)


@pytest.mark.parametrize("whole", [lambda part: part, lambda part: data.Subset(part + part, IDS)])
def test_a_dataset_of_the_programs_own_may_follow_the_loop(whole):
    def loader_of(ids, own):
        return data.DataLoader(whole(Noisy(ids)), 2)

    with pytest.warns(UserWarning, match="doesn't read ahead"):
        seen = relabelled(loader_of, lambda loader: fairfetch.Lookahead(loader, {Recorder(): 0}))
    assert seen == relabelled(loader_of, lambda loader: loader)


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
