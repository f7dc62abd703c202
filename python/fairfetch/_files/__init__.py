"""The parts of fairfetch.fsspec."""
