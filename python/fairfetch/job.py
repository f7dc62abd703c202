"""Jobs: one local cache and one set of predictors each."""

import contextlib
import ctypes
import math
import os
from typing import TYPE_CHECKING, Iterator, NamedTuple, Optional, get_args

import numpy as np
from numpy.typing import ArrayLike, DTypeLike

from . import _abi, _npy
from ._abi import BLOCK_SIZE, Handle, JobKeywords, JobStats, check, lib, text
from ._layout import Shape
from ._membership import Membership
from ._values import exact_array, whole_blocks
from ._weak import WeakSet
from .region import STEP_BYTES, Kind, Region, create
from .table import Table

if TYPE_CHECKING:
    from typing_extensions import Unpack

_MOST_READ_AHEAD_BYTES = 128 << 20


class RegionEntry(NamedTuple):
    name: str
    size_bytes: int
    kind: Kind


@contextlib.contextmanager
def _closing_on_error(region: Region) -> Iterator[None]:
    """So that a hidden region's room is free at once, though the exception refers to it."""
    try:
        yield
    except BaseException:
        region.close()
        raise


class Job:
    """An attachment to this host's agent. Thread-safe.

    After fork or pickle it, its regions and its tables work in the other process, with one cache.

    The keywords are `local_bytes` (64 MiB), `prefetch` ("auto"), `name` (the program's), `node`
    (0), `directory` ($FAIRFETCH_DIR), `credential` ($FAIRFETCH_CREDENTIAL) and `timeout_ms` (10 s).
    """

    def __init__(self, **keywords: "Unpack[JobKeywords]") -> None:
        options = _abi.job_options(**keywords)
        ahead = min(options.cache_blocks * BLOCK_SIZE // 2, _MOST_READ_AHEAD_BYTES)
        if keywords.get("prefetch") == "off":
            ahead = 0
        self.__setstate__(
            Membership(keywords.get("credential"), ahead, lib.ff_attach, ctypes.byref(options))
        )
        self._regions: WeakSet[Region] = self._handle.regions  # Copies included.

    def __getstate__(self) -> Membership:
        return self._handle

    def __setstate__(self, handle: Membership) -> None:
        self._open_handle: Optional[Membership] = handle
        self._regions = WeakSet()

    @property
    def _handle(self) -> Membership:
        handle = self._open_handle
        if handle is None:
            raise ValueError("the job is closed")
        return handle

    def create(
        self,
        name: str,
        size_bytes: int,
        kind: Kind = "shared",
        *,
        replace: bool = False,
        row_bytes: Optional[int] = None,
    ) -> Region:
        """With `replace` it stays hidden until published or sealed, and then takes the name.

        With `row_bytes` it holds bare rows of that size, and is padded so that none spans blocks.
        """
        if row_bytes is not None and not 0 < row_bytes <= BLOCK_SIZE:
            raise ValueError(f"row_bytes must be from 1 to {BLOCK_SIZE}, not {row_bytes}")
        if row_bytes is not None and size_bytes % row_bytes != 0:
            raise ValueError(f"{size_bytes} bytes are not whole rows of {row_bytes}")
        padded_for = None if kind == "sealed" else row_bytes
        region = self._adopt(create(self._handle, name, size_bytes, kind, replace, padded_for))
        if padded_for is not None and kind == "shared" and not replace:
            with _closing_on_error(region):
                region.publish()
        return region

    def open(self, name: str) -> Region:
        """Another tenant's region is named "TENANT/NAME", and needs a grant."""
        job = self._handle
        handle = Handle(lib.ff_close, job)
        check(lib.ff_open(job, text(name), handle.out()))
        return self._adopt(Region(name, handle, is_published=True))

    def _adopt(self, region: Region) -> Region:
        self._regions.add(region)
        return region

    def regions(self) -> list[RegionEntry]:
        """The tenant's own regions that `open` would find, sorted by name."""
        found, count = Handle(lib.ff_free_list), ctypes.c_size_t()
        check(lib.ff_list(self._handle, found.out(), ctypes.byref(count)))
        entries = (_abi.RegionEntry * count.value).from_address(found.address or 0)
        kinds = get_args(Kind)
        return [RegionEntry(os.fsdecode(e.name), e.size_bytes, kinds[e.kind]) for e in entries]

    def delete(self, name: str) -> None:
        check(lib.ff_delete(self._handle, text(name)))

    def store(
        self,
        name: str,
        array: ArrayLike,
        *,
        replace: bool = False,
        writable: bool = False,
        torn_rows: bool = False,
    ) -> Table:
        """Copies an array into a new region, as a .npy file in C order.

        The region is shared if `writable`, and else sealed. Raises TypeError if it can't keep all
        that the array means. The name changes hands last. `torn_rows` is as in Table.
        """
        values = exact_array(array)
        if values.ndim == 0:
            raise ValueError("a table needs rows")
        # A row that spanned blocks could be read, or left, half written.
        row_bytes = values.itemsize * math.prod(values.shape[1:]) if writable else 0
        row_bytes = row_bytes if row_bytes <= BLOCK_SIZE else 0
        block_bytes = BLOCK_SIZE - BLOCK_SIZE % (row_bytes or 1)
        header = _npy.compose(values.dtype, values.shape, block_bytes)
        kind: Kind = "shared" if writable else "sealed"
        size_bytes = len(header) + values.nbytes
        region = self._adopt(create(self._handle, name, size_bytes, kind, replace, row_bytes))
        with _closing_on_error(region):
            region.write(0, header[:BLOCK_SIZE])
            block = 1
            for content in np.frombuffer(header, np.uint8)[BLOCK_SIZE:], values:
                for part in whole_blocks(content, STEP_BYTES, block_bytes):
                    region.write(block + np.arange(len(part)), part)
                    block += len(part)
            table = Table(region, torn_rows=torn_rows)
            region.publish() if writable else region.seal()
        return table

    def table(
        self,
        name: str,
        dtype: Optional[DTypeLike] = None,
        row_shape: Shape = (),
        *,
        torn_rows: bool = False,
    ) -> Table:
        """Opens a region that holds a .npy file or, if `dtype` is given, bare rows."""
        return Table(self.open(name), dtype, row_shape, torn_rows=torn_rows)

    def stats(self) -> JobStats:
        counters = (ctypes.c_uint64 * len(JobStats._fields))()
        check(lib.ff_stats(self._handle, counters))
        return JobStats(*counters)

    def close(self) -> None:
        """Closes the job's regions too, and deletes its private and unpublished ones."""
        self._open_handle = None
        for region in self._regions:
            region.close()

    def __enter__(self) -> "Job":
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()
