# Zarr read a replaced chunk as zeros, and wrote them back

**Found by.** Trying other systems' public bug reports.

**Cause.** A filesystem raises `ESTALE` for a name that was replaced after it saw it, and Zarr 2 takes any failed read for a chunk that was never written. A timeout had the same effect.

**Fix.** A mapper reads only whole files, which mixes no versions, so it gets the latest. It raises in an outage even when it is told to omit errors.

A subclass from `get_mapper` was the first idea, but `fsspec.get_mapper`, which Zarr calls, never asks the filesystem for one. Letting every `cat` give the latest was built next, and undone: it broke the promise that a filesystem knows one version, in 13 tests. So `cat` looks whether fsspec's mapper has called it.

**Test.** The first two of tests/python/test_fsspec_contracts.py.

**Cost.** None measured. A chunk that the tenant may not read still counts as missing to Zarr 2, as it does in a local folder.
