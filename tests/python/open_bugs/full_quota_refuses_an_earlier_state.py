#!/usr/bin/python3 -B
"""A keyed table gains more ids than its tenant's quota has room for in Adam's separate state. The
step gives WRITE_UNKNOWN, though no row has taken it. The trainer goes back to its last checkpoint,
of 100 ids, but the optimizer's `load_state_dict` gives FULL.

Cause: `clear_states`, in src/client/keyed/forgetting.cpp, writes zeros for ids beyond the state's
end, which read as zeros already, and so makes it grow. The status is wrong as
`KeyedState.make_room` does nothing, so `write_as_one` can't tell that nothing was written.

Right: the step gives FULL, and the checkpoint loads. In the control the tenant has no quota.
"""

import copy

from parts.trials import CONTROL, fairfetch, must, need_modules, trial, verdict

need_modules("torch")
import torch  # noqa: E402

from fairfetch.torch import Adam, Embedding  # noqa: E402


def status_of(work):
    try:
        work()
    except fairfetch.Error as error:
        return error.status.name
    return "OK"


def train(count):
    optimizer.zero_grad()
    model(torch.arange(count)).sum().backward()
    optimizer.step()


with trial():
    credential = must("tenant", "add", "small", "--quota", 0 if CONTROL else "2M").split()[-1]
    with fairfetch.Job(credential=credential) as job:
        model = Embedding(job.keyed_table("items", 64))
        optimizer = Adam(model)
        train(100)
        saved = copy.deepcopy([model.state_dict(), optimizer.state_dict()])
        step = status_of(lambda: train(4000))
        model.load_state_dict(saved[0])
        load = status_of(lambda: optimizer.load_state_dict(saved[1]))
        verdict(
            step in ("OK", "FULL") and load == "OK",
            f"the step gives {step}, and loading the earlier state gives {load}",
        )
