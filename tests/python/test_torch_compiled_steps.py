"""Any part of a training step may be under torch.compile."""

import subprocess
import sys

import pytest
import torch
from test_torch_passes import ROWS, WIDTH, job, store  # noqa: F401

import fairfetch.torch as far


def train(job, lr, part):  # noqa: F811
    def compiled(name, function):
        return torch.compile(function, backend="aot_eager") if name == part else function

    def accumulate():
        for ids in torch.tensor([[1, 2], [2, 3]]):
            forward(ids).square().sum().backward()

    def step(number):
        (far if number % 2 else torch.nn.utils).clip_grad_norm_(clipped.parameters(), 0.5)
        for each in optimizers:
            each.step()
        for each in optimizers if number % 2 else [model]:
            each.zero_grad(set_to_none=number < 2)

    def whole(number):
        compiled("passes", accumulate)()
        compiled("step", step)(number)

    torch.compiler.reset()
    torch.manual_seed(1)
    table = store(job, torch.randn(ROWS, WIDTH))
    model = torch.nn.Sequential(far.Embedding(table, lr=lr), torch.nn.Linear(WIDTH, 1))
    optimizers = [torch.optim.SGD(model.parameters(), 0.1)] + ([] if lr else [far.Adam(model)])
    clipped = model[1] if lr else model
    forward = compiled("model", model)
    for number in range(4):
        compiled("whole", whole)(number)
    return model(torch.arange(ROWS))


@pytest.mark.parametrize("lr", [None, 0.1])
@pytest.mark.parametrize("part", ["model", "passes", "step", "whole"])
def test_it_gives_the_same_weights(job, lr, part):  # noqa: F811
    torch.testing.assert_close(train(job, lr, part), train(job, lr, None))


CALLS = """
job = fairfetch.Job()
graph = fairfetch.Graph(np.arange(5), np.array([1, 2, 3, 0]))
ragged = job.store_ragged("ragged", [[1], [2, 3], [], [4]], replace=True)
for call in (
    lambda ids: graph.sample(ids + 1, [1], rng=1).vertices,
    lambda ids: graph.walk(ids + 1, 3, rng=1),
    lambda ids: ragged[ids + 1][0],
    lambda ids: job.store("ids", ids + 1, replace=True)[:],
):
    ids = torch.arange(2)
    assert np.array_equal(torch.compile(call, backend="eager")(ids), call(ids))
"""


@pytest.mark.parametrize("imports", ["fairfetch, torch", "torch._dynamo, fairfetch"])
def test_any_call_may_be_in_a_compiled_function(job, imports):  # noqa: F811
    subprocess.run([sys.executable, "-c", f"import numpy as np, {imports}{CALLS}"], check=True)
