#!/usr/bin/python3 -B
"""A model's table is frozen, and only its dense layer is tuned. torch.distributed.checkpoint is
asked for the state without frozen parameters, so that the large table stays out of the checkpoint.
It raises "KeyError: '0.table_switch'".

Cause: the module's parameter is called `table_switch` and its state `weight`
(python/fairfetch/torch.py). PyTorch drops each frozen parameter from the state by its name.

Right: the state has the dense layer and not the table, or the error names `persistent=False`. The
control uses PyTorch's module.
"""

from parts.trials import CONTROL, fairfetch, need_modules, trial, verdict

need_modules("torch")
import torch  # noqa: E402
from torch.distributed.checkpoint.state_dict import (  # noqa: E402
    StateDictOptions,
    get_model_state_dict,
)

from fairfetch.torch import Embedding  # noqa: E402

with trial(), fairfetch.Job() as job:
    items = (
        torch.nn.Embedding(100, 8)
        if CONTROL
        else Embedding(job.store("items", torch.randn(100, 8), writable=True))
    )
    model = torch.nn.Sequential(items.requires_grad_(False), torch.nn.Linear(8, 1))
    try:
        names = list(
            get_model_state_dict(model, options=StateDictOptions(ignore_frozen_params=True))
        )
    except Exception as error:
        verdict("persistent" in str(error), f"it raises {error!r}")
    verdict(names == ["1.weight", "1.bias"], f"the state has {names}")
