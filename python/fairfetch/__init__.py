"""NumPy arrays in disaggregated memory.

>>> job = fairfetch.Job(local_bytes=64 << 20)
>>> table = job.store("embeddings", vectors)
>>> rows = table[ids]

fairfetch.torch, fairfetch.pyg and fairfetch.fsspec each need the library that they are named for.
"""

import sys as _sys

from fairfetch._core import imports as _imports
from fairfetch._core import pickled_names as _pickled_names
from fairfetch._core.abi import BLOCK_SIZE, Error, JobStats, MappingStats, Prefetch, Status
from fairfetch._interop import uncompiled as _uncompiled
from fairfetch.file import File
from fairfetch.graph import Graph, Sample
from fairfetch.job import Entry, Job, RegionEntry
from fairfetch.keyed import KeyedTable
from fairfetch.lookahead import Lookahead
from fairfetch.mapping import Mapping, map_private, map_sealed
from fairfetch.ragged import RaggedTable
from fairfetch.region import Kind, Region, set_stream
from fairfetch.table import Table

__all__ = [
    "BLOCK_SIZE",
    "Entry",
    "Error",
    "File",
    "Graph",
    "Job",
    "JobStats",
    "KeyedTable",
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

_sys.meta_path.append(_pickled_names.Finder())
_imports.once_imported("torch._dynamo.trace_rules", _uncompiled.keep_compiler_out)
