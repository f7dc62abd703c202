"""NumPy arrays in disaggregated memory.

>>> job = fairfetch.Job(local_bytes=64 << 20)
>>> table = job.store("embeddings", vectors)
>>> rows = table[ids]
"""

from ._abi import BLOCK_SIZE, Error, JobStats, MappingStats, Prefetch, Status
from .job import Job, RegionEntry
from .mapping import Mapping, map_private, map_sealed
from .region import Kind, Region, set_stream
from .table import Table

__all__ = [
    "BLOCK_SIZE",
    "Error",
    "Job",
    "JobStats",
    "Kind",
    "Mapping",
    "MappingStats",
    "Prefetch",
    "Region",
    "RegionEntry",
    "Status",
    "Table",
    "map_private",
    "map_sealed",
    "set_stream",
]
