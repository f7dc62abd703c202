"""The parts of fairfetch.torch, whose import patches PyTorch."""
