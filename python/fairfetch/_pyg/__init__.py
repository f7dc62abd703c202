"""The parts of fairfetch.pyg."""
