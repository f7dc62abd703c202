"""NumPy arrays in disaggregated memory.

>>> job = fairfetch.Job(local_bytes=64 << 20)
>>> table = job.store("embeddings", vectors)
>>> rows = table[ids]

fairfetch.torch, fairfetch.pyg and fairfetch.fsspec each need the library that they are named for.
"""

from . import _imports, _uncompiled
from ._abi import BLOCK_SIZE, Error, JobStats, MappingStats, Prefetch, Status
from .file import File
from .graph import Graph, Sample
from .job import Entry, Job, RegionEntry
from .lookahead import Lookahead
from .mapping import Mapping, map_private, map_sealed
from .ragged import RaggedTable
from .region import Kind, Region, set_stream
from .table import Table

__all__ = [
    "BLOCK_SIZE",
    "Entry",
    "Error",
    "File",
    "Graph",
    "Job",
    "JobStats",
    "Kind",
    "Lookahead",
    "Mapping",
    "MappingStats",
    "Prefetch",
    "RaggedTable",
    "Region",
    "RegionEntry",
    "Sample",
    "Status",
    "Table",
    "map_private",
    "map_sealed",
    "set_stream",
]

_imports.once_imported("torch._dynamo.trace_rules", _uncompiled.keep_compiler_out)
