"""How graphs are built, stored and sampled."""
