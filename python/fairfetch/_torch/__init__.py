"""The parts of fairfetch.torch."""

import torch

# Earlier ones drop gradients that pass through a checkpoint, or let a loop pass a table by.
if tuple(map(int, torch.__version__.split(".")[:2])) < (2, 5):
    raise ImportError(f"fairfetch.torch needs PyTorch 2.5 or later, not {torch.__version__}")
