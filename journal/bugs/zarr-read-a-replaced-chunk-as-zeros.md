# Zarr read a replaced chunk as zeros, and wrote them back

**Found by.** Trying other systems' public bug reports.

**Cause.** A filesystem raises `ESTALE` for a name that was replaced after it saw it, and Zarr 2 takes any failed read for a chunk that was never written. A timeout had the same effect.

**Fix.** A mapper reads only whole files, which mixes no versions, so it gets the latest. An outage or a denial raises `fairfetch.Error`, even when it is told to omit errors. Independent testing found that the first fix missed the denial, and a mapper behind `filecache::`.

A subclass from `get_mapper` was the first idea, but `fsspec.get_mapper`, which Zarr calls, never asks the filesystem for one. Letting every `cat` give the latest was built next, and undone: it broke the promise that a filesystem knows one version, in 13 tests. So the filesystem looks whether fsspec's mapper has called it.

**Test.** The tests of mappers in tests/python/test_fsspec_contracts.py.

**Cost.** None measured.
