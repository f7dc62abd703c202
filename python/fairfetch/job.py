"""Jobs: one local cache and one set of predictors each."""

import contextlib
import ctypes
import os
from collections.abc import Callable, Iterable, Iterator, Mapping
from typing import TYPE_CHECKING, Any, NamedTuple, Optional, Union, get_args

from numpy.typing import ArrayLike, DTypeLike, NDArray

from fairfetch._core import abi as _abi
from fairfetch._core.abi import BLOCK_SIZE, Handle, JobKeywords, JobStats, check, lib, text
from fairfetch._core.elements import as_dtype
from fairfetch._core.layout import IsKeyed, Layout, Shape, as_shape
from fairfetch._core.membership import Membership
from fairfetch._core.weak import WeakSet
from fairfetch._tables import restores as _restores
from fairfetch._tables import snapshots as _snapshots
from fairfetch._tables import storing as _storing
from fairfetch._tables.step_abi import Method, create_for_steps, method_of
from fairfetch.keyed import KeyedTable, open_or_create
from fairfetch.ragged import RaggedTable, store_rows
from fairfetch.region import Kind, Region, create, region_options
from fairfetch.table import Lookups, Table, Updates, gather, gather_async, update

if TYPE_CHECKING:
    from concurrent.futures import Future

    from typing_extensions import Unpack


class RegionEntry(NamedTuple):
    name: str
    size_bytes: int
    kind: Kind


class Entry(NamedTuple):
    """A region, or a folder. A folder's name ends with "/", and it has no kind."""

    name: str
    size_bytes: int
    kind: Optional[Kind]
    version: int  # Differs for each region that has had the name.


def _texts(names: Iterable[str]) -> "ctypes.Array[ctypes.c_char_p]":
    if isinstance(names, (str, bytes)):
        raise TypeError("give a list of names, not one")
    encoded = [text(name) for name in names]
    return (ctypes.c_char_p * len(encoded))(*encoded)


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

    A pickle names the job and each region's version, and holds the credential only if one was
    passed. On another host it gives a new job with the same options, through the agent in the same
    folder or in $FAIRFETCH_DIR. That job can't have the first one's private regions.
    """

    def __init__(self, **keywords: "Unpack[JobKeywords]") -> None:
        options = _abi.job_options(**keywords)
        self.__setstate__(
            Membership(keywords.get("credential"), lib.ff_attach, ctypes.byref(options))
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
        min_servers: int = 0,
    ) -> Region:
        """With `replace` it stays hidden until published or sealed, and then takes the name.

        With `row_bytes` it holds bare rows of that size, and is padded so that none spans blocks.
        It is spread over at least `min_servers` servers, for their bandwidth.
        """
        if row_bytes is not None and not 0 < row_bytes <= BLOCK_SIZE:
            raise ValueError(f"row_bytes must be from 1 to {BLOCK_SIZE}, not {row_bytes}")
        if row_bytes is not None and size_bytes % row_bytes != 0:
            raise ValueError(f"{size_bytes} bytes are not whole rows of {row_bytes}")
        padded_for = None if kind == "sealed" else row_bytes
        if min_servers != 0:
            padded_for = padded_for or 0
        region = self._adopt(
            create(self._handle, name, size_bytes, kind, replace, padded_for, min_servers)
        )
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
        return [RegionEntry(name, size, kind) for name, size, kind, _ in self.entries() if kind]

    def entries(self, prefix: str = "", *, by_folder: bool = False) -> Iterator[Entry]:
        """The tenant's own names that begin with `prefix`, in order, fetched a page at a time.

        With `by_folder`, names that have a "/" beyond the prefix come once, as their folder.
        """
        after, kinds = None, get_args(Kind)
        while True:
            found = Handle(lib.ff_free_page)
            check(lib.ff_list_page(self._handle, text(prefix), after, by_folder, found.out()))
            page = _abi.Page.from_address(found.address or 0)
            for each in page.entries[:page.count]:
                after = each.name
                kind = None if each.is_folder else kinds[each.kind]
                yield Entry(os.fsdecode(after), each.size_bytes, kind, each.id)
            if not page.has_more:
                return

    def rename(self, name: str, new_name: str, *, replace: bool = False) -> None:
        """In one step. Whoever has the region open keeps it."""
        check(lib.ff_rename(self._handle, text(name), text(new_name), replace))

    def rename_folder(self, name: str, new_name: str, *, replace: bool = False) -> None:
        """All its regions in one step. With `replace`, an empty folder may be in the way."""
        check(lib.ff_rename_folder(self._handle, text(name), text(new_name), replace))

    def sync(self) -> None:
        """Waits until all that the tenant has sealed is on the servers' disks.

        It then outlasts a power cut. An error names the disk or the server that is in the way, or
        the region that was lost before it was written.
        """
        check(lib.ff_sync(self._handle))

    def delete(self, name: str) -> None:
        check(lib.ff_delete(self._handle, text(name)))

    def unlink(self, name: str) -> None:
        """Like `delete`, but whoever has a sealed version open keeps reading it."""
        check(lib.ff_unlink(self._handle, text(name)))

    def open_many(self, names: Iterable[str]) -> list[Region]:
        """A hundred take about as long as one. If any fails, none stays open."""
        return self._open_many(lib.ff_open_many, _texts(names))

    def create_many(
        self, sizes: Mapping[str, int], kind: Kind = "sealed", *, replace: bool = False
    ) -> list[Region]:
        """A region of so many bytes for each name. All stay hidden until they are published."""
        options = [region_options(size, kind, replace) for size in sizes.values()]
        listed = (_abi.RegionOptions * len(options))(*options)
        return self._open_many(lib.ff_create_many, _texts(sizes), listed)

    def _open_many(self, call: Callable[..., int], names: Any, *options: object) -> list[Region]:
        job, opened = self._handle, (ctypes.c_void_p * len(names))()
        handles = [Handle(lib.ff_close, job) for _ in names]
        try:
            check(call(job, names, *options, len(names), opened, None))
        finally:
            for handle, address in zip(handles, opened):
                ctypes.cast(handle.out(), ctypes.POINTER(ctypes.c_void_p))[0] = address
            if not all(opened):  # They close now, though the exception refers to this frame.
                del handles[:], handle
        return [
            self._adopt(Region(os.fsdecode(name), handle, is_published=not options))
            for name, handle in zip(names, handles)
        ]

    def publish_many(self, regions: Iterable[Region]) -> None:
        """Seals or publishes each, by its kind. Raises the first failure after doing the rest."""
        listed = list(regions)
        handles = [region._handle for region in listed]
        addresses = (ctypes.c_void_p * len(handles))(*(handle.address for handle in handles))
        check(lib.ff_publish_many(addresses, len(handles), None))
        for region in listed:
            region._is_frozen = region.kind == "sealed"

    def delete_many(self, names: Iterable[str]) -> None:
        """It raises the first failure after deleting the rest."""
        texts = _texts(names)
        check(lib.ff_delete_many(self._handle, texts, len(texts), None))

    def store(
        self,
        name: str,
        array: Union[ArrayLike, Iterator[ArrayLike]],
        *,
        replace: bool = False,
        writable: bool = False,
        torn_rows: bool = False,
        min_servers: int = 0,
        optimizer: Optional[type] = None,
        progress: _storing.Progress = False,
    ) -> Table:
        """Copies an array, or an iterator's chunks of rows, into a new region, as a .npy file.

        The region is shared if `writable`, and else sealed. Raises TypeError if it can't keep all
        that the array means. The name changes hands last. `torn_rows` is as in Table, and
        `min_servers` as in `create`. With `progress=True` it shows its progress on standard error.
        A function is called as `progress(rows done, rows in all or None)`.

        `optimizer` is the class that will train a writable table, such as fairfetch.torch.Adam.
        Each block then has room for its rows' states, which makes steps faster.

        A .npy file would lose a mask, objects, a foreign dtype, nulls, a time zone, a string's
        trailing zero bytes, or columns whose dtypes differ, so those raise. A DataFrame's labels
        are dropped. PyTorch's tensors are taken, bfloat16 included. Chunks must agree in their
        rows' dtype and shape, and in the order of their named columns.

        With `optimizer`, a block has fewer rows: of 64 float32 columns, 15 with RowWiseAdagrad, 8
        with Adagrad and 5 with Adam, in place of 16. It is ignored where it would take over a third
        more memory than a separate state. Snapshots, `get`, `put` and the mount keep the layout.
        Writes and appends of rows leave the states alone, but `region.write` of a whole block
        replaces them, a lost block takes them with it, and a scan fetches them too. To give a
        stored table this layout, store a new one and load the module's and the optimizer's
        `state_dict` into it.
        """
        if optimizer is not None and not writable:
            raise ValueError("only a table with writable=True can have an optimizer")
        kind: Kind = "shared" if writable else "sealed"
        with self._new_region(name, kind, replace, min_servers, optimizer) as new:
            if _storing.is_chunks(array):  # What can be refused is, before a chunk is spent.
                create(self._handle, name, 1, kind, replace, 0, min_servers).close()
            with _storing.reporting(name, progress) as report:
                region = _storing.store(new, array, writable, report)
            return Table(region, torn_rows=torn_rows)

    def empty(
        self,
        name: str,
        shape: Shape,
        dtype: DTypeLike,
        *,
        replace: bool = False,
        torn_rows: bool = False,
        min_servers: int = 0,
        optimizer: Optional[type] = None,
    ) -> Table:
        """A writable table of zeros, which any node may fill. The keywords are as in `store`."""
        values = as_dtype(dtype)
        sizes = tuple(_abi.unsigned("a size", size, 63) for size in as_shape(shape))
        with self._new_region(name, "shared", replace, min_servers, optimizer) as new:
            region = _storing.store_zeros(new, values.base, sizes + values.shape, is_padded=True)
            return Table(region, torn_rows=torn_rows)

    @contextlib.contextmanager
    def _new_region(
        self, name: str, kind: Kind, replace: bool, servers: int, optimizer: Optional[type] = None
    ) -> Iterator[_storing.Create]:
        """Gives a function that makes a hidden region, which takes the name if the block ends well.

        Otherwise its room is free at once, though the exception refers to it.
        """
        method = None if optimizer is None else method_of(optimizer)
        made: list[Region] = []

        def new(layout: Layout, row_bytes: int) -> Region:
            job = self._handle
            if method is None:
                made.append(create(job, name, layout.size_bytes, kind, replace, row_bytes, servers))
            else:
                made.append(create_for_steps(job, name, layout, method, replace, servers))
            closings.enter_context(_closing_on_error(made[0]))
            return self._adopt(made[0])

        with contextlib.ExitStack() as closings:
            yield new
            made[0].seal() if kind == "sealed" else made[0].publish()

    def table(
        self,
        name: str,
        dtype: Optional[DTypeLike] = None,
        row_shape: Shape = (),
        *,
        torn_rows: bool = False,
    ) -> Table:
        """Opens a region that holds a .npy file, a keyed table or, given `dtype`, bare rows.

        With `dtype` and `row_shape`, a .npy file's data is cut into such rows. A .npy file in
        Fortran order can be mapped, but is no table.
        """
        region = self.open(name)
        try:
            return Table(region, dtype, row_shape, torn_rows=torn_rows)
        except IsKeyed:
            if dtype is not None or as_shape(row_shape):
                raise
        return KeyedTable(region)

    def keyed_table(
        self,
        name: str,
        dim: int,
        *,
        scale: Optional[float] = None,
        seed: Optional[int] = None,
        optimizer: Optional[type] = None,
        min_servers: int = 0,
    ) -> KeyedTable:
        """Opens a table of float32 rows under any 64-bit ids, or makes it if there is none.

        A row starts uniform within ±`scale` (0.01), by its id and the `seed` (0). A table that
        exists must agree with those that are given. The other keywords are as in `store`, and
        matter only for a new table.

        Programs that call it at the same moment all get the same table. `dim` is from 1 to 1,024.
        """
        method = Method.SGD if optimizer is None else method_of(optimizer)
        table = open_or_create(self._handle, name, dim, scale, seed, method, min_servers)
        self._adopt(table.region)
        return table

    def store_ragged(
        self,
        name: str,
        rows: Any,
        *,
        replace: bool = False,
        min_servers: int = 0,
        progress: _storing.Progress = False,
    ) -> RaggedTable:
        """As `store`, for strings, bytes or lists of numbers, any of which may be null.

        `rows` is a sequence or a column of Arrow, or an iterator of such chunks. It is sealed.
        """
        with self._new_region(name, "sealed", replace, min_servers) as new:
            with _storing.reporting(name, progress) as report:
                return RaggedTable(store_rows(new, rows, report))

    def ragged(self, name: str) -> RaggedTable:
        """Opens what `store_ragged` made."""
        return RaggedTable(self.open(name))

    def gather(self, lookups: Lookups) -> list[NDArray[Any]]:
        """`table[ids]` for each (table, ids) of this job, all in one round trip."""
        return gather(lookups)

    def gather_async(self, lookups: Lookups) -> "Future[list[NDArray[Any]]]":
        """Starts such a read. It moves as a prefetch until someone waits for it."""
        return gather_async(lookups, list)

    def scatter(self, updates: Updates) -> None:
        """`table[ids] = rows` for each (table, ids, rows) of this job, all in one round trip.

        All are checked before any is written, but they don't take effect as one.
        """
        update(updates, adds=False)

    def add(self, updates: Updates) -> None:
        """`table.add(ids, rows)` for each, in the same way."""
        update(updates, adds=True)

    def snapshot(
        self, tables: Mapping[str, Table], *, writable: bool = False, replace: bool = False
    ) -> list[Table]:
        """Copies each table to its new name, at the servers, and all as they were at one moment.

        Writers go on meanwhile, and each call or step that succeeds is wholly in it or wholly out.
        The copies are sealed, unless `writable`. A table's optimizers' states are copied with it.
        With `replace` there must be one table, or only sealed ones.

        The snapshot has every call that ended before it began. A call that failed may be in it in
        part, as it may be in the tables. All the copies get their names at one moment, whatever is
        killed. If a server or an agent fails meanwhile, it begins again, and Ctrl-C ends it.

        A table that nobody writes meanwhile shares its memory with the copy until each block's next
        write, but the copy counts in full towards the quota. While the servers copy, large writes
        take a few times as long as usual.

        It gives TIMEOUT if for 1.25 times the job's timeout there is no moment at which no call is
        half done. The error names one of these causes:

        - A program has stopped within a call or a step. That lasts until it goes on, ends or loses
          its grant.
        - A node died or was cut off while it wrote, or its agent was restarted during a long step.
          That lasts for the writer's timeout, or 5 s if that is more, and about one more second.
        - Several writers keep making calls of well over 0.1 s. Put such loads before or after it.
        - A region grows, or is restored, during every try.

        It gives UNAVAILABLE for a table whose restore has stopped half-way, until that is repeated.

        A private table's states are copied only by the process that made its optimizers, and only
        if it has one for each rule. A sealed table can be copied as writable only if its rows don't
        span blocks.
        """
        return _snapshots.snapshot(self, tables, writable, replace)

    def restore(self, tables: _restores.Restores) -> None:
        """Gives each writable table the rows and the optimizers' states of its snapshot, in place.

        Open handles go on, and then read no older row. Rows that were appended since become zeros.
        A table may be given by its name, and is then made if there is none. Stop its writers first.
        If it fails half-way, the error says so, and it can be repeated.

        A state that the snapshot lacks starts afresh, and a table that is shorter than its snapshot
        grows. A row changes together with its states. No write of a program that was killed before
        the restore arrives after it. It outlasts the failure of a server or an agent, and if this
        program is killed, the servers stop within 0.5 s.

        Lost and damaged blocks come back. If the table's header was among them, it takes the length
        that this handle knows, or else the snapshot's, and appends give the later ids out again.
        Until they do, another handle that knew it longer reads zeros there, and raises IndexError
        for a write. If such a table was given by name, and the snapshot is another table's, it is
        replaced, and programs must open it again.

        All that can refuse it comes before the first row changes. It refuses a table that another
        tenant trains, since it can't reach those states. It waits for an earlier restore of the
        table to end or stop, for up to 1.25 times the job's timeout.

        The servers write only what has changed, and need no more room. The rows pass through this
        node instead if the snapshot is writable, lies on other servers or has another layout, or if
        the table is keyed, is another tenant's or has the states of several rules. KeyedTable says
        what else differs for those.
        """
        _restores.restore(self, tables)

    def step(self) -> "contextlib.AbstractContextManager[None]":
        """A snapshot has all that this thread writes within it, or nothing. So keep it short."""
        return _snapshots.step_of(self._handle)

    def stats(self) -> JobStats:
        counters = (ctypes.c_uint64 * _abi.JOB_COUNTS)()
        check(lib.ff_stats(self._handle, counters))
        seconds = ctypes.c_double()
        check(lib.ff_wait_seconds(self._handle, ctypes.byref(seconds)))
        return JobStats._make([*counters, seconds.value])

    def report(self) -> str:
        """How long the job's calls have waited for each table, why, and what would help.

        It covers all the job's threads and processes, since the job or its agent started. The
        columns:

        - waited: the time in which calls could only wait for the network, summed over threads. A
          call on several tables divides it by the bytes that it missed of each. Waits for
          controllers, as in opening a table or taking a snapshot, don't count.
        - read, hits: the bytes that calls asked for, and the part that was cached. A late prefetch
          is a miss, and so is a row that `take_async` fetched. A keyed table's include its index.
        - fetched: what came from servers. Whole blocks and prefetches make that more than was
          missed, and repeated or pooled rows make it less.
        - prefetched, used: what came ahead of its read, and the part that was then read. If nothing
          did, it says why. The predictors don't guess after a call of over 8 scattered rows.
        - saved: what the used prefetches would have cost at the rate of the job's other misses.
        - written: what calls sent to change, with each row's header.
        - slowest server: of the table's servers, the one with the longest mean time for an answer.

        Regions of one name count as one table, and so do the tables of one region. Names after the
        first 255 share the line "(others)". `stats().wait_seconds` is the total wait as a number.
        """
        report = ctypes.c_char_p()
        check(lib.ff_report(self._handle, ctypes.byref(report)))
        try:
            return (report.value or b"").decode(errors="replace")
        finally:
            lib.ff_report_free(report)

    def close(self) -> None:
        """Closes the job's regions too, and deletes its private and unpublished ones."""
        handle, self._open_handle = self._open_handle, None
        try:
            if handle is not None:
                handle.give_back_idle()
                lib.ff_begin_many_closes()
            for region in self._regions:
                region.close()
        finally:
            if handle is not None:
                lib.ff_end_many_closes(handle)
            del handle

    def __enter__(self) -> "Job":
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()
