#!/usr/bin/python3 -B
"""Two trainers share a keyed table, and the first has given it many ids, and stepped them. While no
controller answers, the second can read and write those ids, but each of its optimizer's steps gives
UNAVAILABLE, though the state already has room for them.

Cause: `fit_state`, in src/client/c_api_steps.cpp, goes by the size that its handle last saw, and
asks a controller to grow the state. `State.make_room` first learns the size from the servers, but
`KeyedState.make_room` does nothing.

Right: the step is taken. In the control the table is an ordinary one.
"""

from parts.trials import CONTROL, fairfetch, need_modules, np, paused, pid_of, trial, verdict

need_modules("torch")
import torch  # noqa: E402

from fairfetch.torch import Adagrad, Embedding  # noqa: E402


def trainer(table):
    model = Embedding(table)
    optimizer = Adagrad(model, lr=1)

    def train(ids):
        optimizer.zero_grad()
        model(ids).sum().backward()
        optimizer.step()

    return train


with trial(nodes=2), fairfetch.Job() as job, fairfetch.Job(node=1, timeout_ms=5000) as other:
    table = (
        job.empty("items", (1, 16), "float32") if CONTROL else job.keyed_table("items", 16, scale=0)
    )
    first, second, ids = trainer(table), trainer(other.table("items")), torch.arange(50_000)
    second(ids[:1])
    if CONTROL:
        table.append(np.zeros((len(ids), 16), "float32"))
    first(ids)
    with paused(pid_of("controller", 0)):
        try:
            second(ids)
        except fairfetch.Error as error:
            verdict(False, f"a step on old ids gives {error.status.name}: {error}")
    verdict(
        np.allclose(table[ids[1:].numpy()], -1 - 0.5**0.5), "the step is taken with no controller"
    )
