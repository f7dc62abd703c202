"""Random orders of passes, clearing, clipping and steps leave a table as they leave a parameter."""

import contextlib
import random

import pytest
import torch
from test_torch_passes import checkpointed, job, plainly, reentrant, store  # noqa: F401
from test_torch_ranks import shared, started_ranks
from torch.nn.parallel import DistributedDataParallel

import fairfetch.torch as far

ROWS, WIDTH, MOVES = 6, 3, 30
ZEROS = torch.zeros(ROWS, WIDTH, dtype=torch.float64)


class Model(torch.nn.Module):
    def __init__(self, tables):
        super().__init__()
        torch.manual_seed(2)
        self.tables, self.head = torch.nn.ModuleList(tables), torch.nn.Linear(WIDTH, 1)
        self.double()

    def forward(self, lookups, call=plainly):
        def tower(x):
            found = (self.tables[place](ids[None]).view(-1, WIDTH) for place, ids in lookups)
            return sum((each * x).tanh().sum(0) for each in found)

        ones = torch.ones(WIDTH, dtype=torch.float64, requires_grad=True)
        return (self.head(call(tower, ones)) - 1).square().sum()


class Training:
    """Each public method is a move. Two trainings with one seed make the same choices."""

    def __init__(self, seed, modules, rank):
        self.random, self.rank = random.Random(seed), rank
        self.model = self.run = Model(modules)
        self.is_far = hasattr(modules[0], "table")
        self.states = [each.state_dict() for each in modules]
        name, options = self.random.choice([("SGD", {}), ("Adagrad", {"eps": 0.1})])
        kind = getattr(far if self.is_far else torch.optim, name)
        given = modules if self.is_far else self.model.tables.parameters()
        dense = self.model if self._toss() and self.is_far else self.model.head
        makers = [lambda: kind(given, 0.1, **options), lambda: torch.optim.SGD(dense.parameters())]
        self.optimizers = [make() for make in self.random.sample(makers, 2)]
        self.scaler = torch.amp.GradScaler("cpu")
        if rank is not None:
            self.run = DistributedDataParallel(
                self.model, find_unused_parameters=True, gradient_as_bucket_view=self._toss()
            )

    def _toss(self):
        return self.random.random() < 0.5

    def _meet(self):
        if self.rank is not None:
            torch.distributed.barrier()

    def _loss(self, run):
        places = self.random.choices(range(2), k=self.random.randint(1, 3))
        ids = [torch.tensor(self.random.choices(range(ROWS - 1), k=3)) for _ in places]
        call = self.random.choice([plainly, checkpointed] + [reentrant] * (self.rank is None))
        return run([(place, each + (self.rank or 0)) for place, each in zip(places, ids)], call)

    def _parameters(self):
        groups = (group for each in self.optimizers for group in each.param_groups)
        listed = [each for group in groups for each in group["params"]]
        return self.random.choice([listed, self.model.parameters(), self.model.tables.parameters()])

    def run_a_pass(self):
        self._loss(self.run).backward()

    def accumulate(self):
        with contextlib.nullcontext() if self.rank is None else self.run.no_sync():
            self._loss(self.random.choice([self.run, self.model])).backward()
        if self._toss():
            self.model.zero_grad(set_to_none=self.rank is None)  # DDP would miss the gradients.
        self.run_a_pass()

    def clear(self):
        owners = [self.model, *self.model.tables, *self.optimizers]
        self.random.choice(owners).zero_grad(self._toss())

    def clip_by_norm(self):
        is_ours = (self._toss() or self.rank is not None) and self.is_far
        clip = (far if is_ours else torch.nn.utils).clip_grad_norm_
        return clip(self._parameters(), 0.5, self.random.choice([1, 2, "inf"])).item()

    def clip_by_value(self):
        if given := [each for each in self._parameters() if each.grad is not None]:
            torch.nn.utils.clip_grad_value_(given, 0.2)

    def scale(self):
        for each in self._parameters():
            if each.grad is not None:
                each.grad /= 2

    def change_mode(self):
        self.random.choice([self.model, *self.model.tables]).train(self._toss())

    def repeat_a_pass(self):
        """Gives whether the second was refused."""
        if self.rank is not None:  # DDP would average only the first.
            return None
        loss = self.random.choice(self.model.tables)(torch.tensor([[1, 2]])).sum()
        loss.backward(retain_graph=self._toss())
        try:
            loss.backward()
        except RuntimeError as error:
            return "a second time" in str(error)
        return False

    def decay_the_parameters(self):
        """A loop over them is refused, and one over a kept state does the same."""
        for module, state in zip(self.model.tables, self.states):
            self._meet()
            if self.is_far:
                with pytest.raises(RuntimeError, match="would miss the table"):
                    next(module.parameters()).data.mul_(0.9)
            if not (self.is_far and self.rank):  # The ranks share a table.
                state["weight"].mul_(0.9)
            self._meet()

    def step(self):
        self.random.choice(self.optimizers).step()

    def step_with_a_scaler(self):
        self.model.zero_grad()
        overflows = self._toss() and not self.rank
        self.scaler.scale(self._loss(self.run) * (1e308 if overflows else 1)).backward()
        for each in self.optimizers:
            self.scaler.unscale_(each)
        self.clip_by_norm()
        for each in self.optimizers:
            self.scaler.step(each)
        self.scaler.update()
        self.model.zero_grad(self._toss())
        return self.scaler.get_scale()


def compare(seed, tables, rank=None):
    """Gives how many moves were made."""
    torch.manual_seed(seed)
    weights = torch.randn(2, ROWS, WIDTH, dtype=torch.float64)
    kind = ["Embedding", "EmbeddingBag"][seed % 2]
    near = [getattr(torch.nn, kind).from_pretrained(each.clone(), freeze=False) for each in weights]
    modules = list(map(getattr(far, kind), tables))
    if rank is not None:
        torch.distributed.barrier()
    for one, other in zip(modules, near):
        one.load_state_dict(other.state_dict())
        far.Adagrad(one).load_state_dict(far.Adagrad(far.Embedding(ZEROS.numpy())).state_dict())
    ours, theirs = Training(seed, modules, rank), Training(seed, near, rank)
    names = [each for each in vars(Training) if not each.startswith("_")]
    moves = random.Random(-seed).choices(names + ["run_a_pass", "step", "step"], k=MOVES)
    for count, move in enumerate(moves):
        try:
            result = getattr(ours, move)()
        except RuntimeError as error:
            assert move == "step" and "gradient of its last step" in str(error)
            return count
        story = f"seed {seed}: {moves[:count + 1]}"
        assert result == pytest.approx(getattr(theirs, move)(), 1e-4), story
        for one, other in zip(modules, near):
            assert one.table[:] == pytest.approx(other.weight.detach().numpy(), abs=1e-5), story
        assert torch.allclose(ours.model.head.weight, theirs.model.head.weight), story
    return MOVES


def test_in_one_process(job):  # noqa: F811
    tables = [store(job, ZEROS, name) for name in ("first", "second")]
    made = [compare(seed, tables) for seed in range(100)]
    assert made.count(MOVES) > 90


def compare_in_a_rank(rank):
    tables = [shared(ZEROS) for _ in range(2)]
    assert [compare(seed, tables, rank) for seed in range(30)].count(MOVES) > 25


def test_in_two_ranks(tmp_path):
    with started_ranks(2, tmp_path) as in_each_rank:
        in_each_rank(compare_in_a_rank)
