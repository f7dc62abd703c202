#!/usr/bin/python3 -B
"""A trainer's report names the cause "no hints", and advises `Lookahead`. The user wraps the
batches in it. Nothing changes, and the report still says "no hints" and gives the same advice,
which can never help: a module ignores hints for a table that it trains.

Cause: `unhinted_batches`, in src/account/causes.cpp, doesn't ask whether the job steps the table.

Right: the report of a job that uses `Lookahead` doesn't ask for it. In the control the module is
frozen.
"""

import time

from parts.trials import CONTROL, fairfetch, need_modules, trial, verdict

need_modules("torch")
import torch  # noqa: E402

from fairfetch.torch import EmbeddingBag, RowWiseAdagrad  # noqa: E402

with trial(servers=3):
    with fairfetch.Job() as job:
        job.store("items", torch.ones(400_000, 64), writable=True, optimizer=RowWiseAdagrad)
    with fairfetch.Job(local_bytes=16 << 20) as job:
        model = EmbeddingBag(job.table("items")).requires_grad_(not CONTROL)
        optimizer = None if CONTROL else RowWiseAdagrad(model)
        for ids in fairfetch.Lookahead(list(torch.randint(400_000, (300, 1024, 1))), model):
            vectors = model(ids)
            time.sleep(0.01 if CONTROL else 0)
            if optimizer:
                vectors.sum().backward()
                optimizer.step()
                optimizer.zero_grad()
        advice = [line for line in job.report().splitlines() if line.startswith("no hints")]
        verdict(
            not advice,
            f"with Lookahead, the report says: {advice[0] if advice else 'nothing of hints'}",
        )
