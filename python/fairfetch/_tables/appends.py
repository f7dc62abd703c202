"""How processes append to one table together, so that its length covers only appended rows.

An append claims the rows after all others' in the table's header, and writes them. Once the length
has reached them, it raises that and drops its claim, which is the one point at which it takes
effect. Each change of the header is a compare-and-swap.

A claim has a term, after which the servers refuse its writes. So whoever has waited that long for
it may oust it, and its rows go to others. One that only waits in line is left alone. An append that
has been ousted, or finds a gap before its rows, begins again. spec/appends.pml checks these rules.
"""

import contextlib
import math
import os
import time
import weakref
from typing import Any, Callable, Iterable, Optional

import numpy as np
from numpy.typing import NDArray

from fairfetch._core.abi import BLOCK_SIZE, Error, Status, check, lib, new_bytes
from fairfetch._core.elements import element_of
from fairfetch._core.layout import Layout
from fairfetch._core.values import pieces
from fairfetch._tables.lost_blocks import require_no_lost_extent
from fairfetch._tables.table_header import TEXT_BYTES, Claim, Header, parse
from fairfetch.region import Region

# A dead append holds up others for its term, so each call begins with the shortest that its link
# allows. It takes the next whenever one has been too short. The last outlasts any job's timeout.
TERMS_MS = tuple(100 << doublings for doublings in range(14))
_PIECE_BYTES = 4 << 20  # What is written in one term.
_SLACK = 1.5  # A write may take so many times as long as the last.

_MS = 1_000_000  # In nanoseconds.
_CLOCK_MARGIN = 1.05  # Each of two clocks may be 1% off.
_START = bytes(8)
# Growing takes a controller's commit, so a region takes an eighth more, and at least this much.
_LEAST_SPARE_BYTES = 256 << 10

# For each job, and each size of piece in bits, how long the last write of one took.
_write_times_ns: "weakref.WeakKeyDictionary[object, dict[int, int]]" = weakref.WeakKeyDictionary()

Write = tuple[Region, int, NDArray[Any]]  # With the offset in bytes.


def _now_ns() -> int:
    return time.clock_gettime_ns(time.CLOCK_BOOTTIME)


class Appends:
    """Thread-safe."""

    def __init__(self, region: Region, layout: Layout) -> None:
        self.region, self._offset, self._row_bytes = region, layout.offset, layout.row_bytes
        self._row_values = math.prod(layout.shape[1:])  # Its holder may have cut other rows.
        # The last text that `length` saw, and its answer.
        self._known: tuple[bytes, Optional[int]] = b"", None

    @staticmethod
    def have_room(region: Region, layout: Layout) -> bool:
        return region.kind != "sealed" and layout.offset == region.first_block_bytes == BLOCK_SIZE

    def length(self) -> Optional[int]:
        """It covers every append that has returned. It is None if the header gives none."""
        text, (known_text, rows) = self._read_text(), self._known
        if text != known_text:
            header = parse(text, self.region._id)
            rows = header.rows * header.row_values() // self._row_values if header else None
            self._known = text, rows
        return rows

    def append(self, rows: NDArray[Any]) -> range:
        """Gives their ids."""
        return _Append(self).run(rows)

    def write_spare_room(self, writes_for: Callable[[range], Iterable[Write]]) -> None:
        """Claims all the spare rows, makes the writes for those, and appends none."""
        _Append(self).fill_spare_room(writes_for)

    def offset_of(self, row: int) -> int:
        return self._offset + row * self._row_bytes

    def capacity(self) -> int:
        self.region.refresh()
        return (self.region.size_bytes - self._offset) // self._row_bytes

    def make_room(self, rows: int) -> None:
        if self.region.holds(self.offset_of(rows)):
            return
        spare_rows = max(rows // 8, _LEAST_SPARE_BYTES // self._row_bytes)
        try:
            self.region.grow(self.offset_of(rows + spare_rows))
        except Error as error:
            if error.status not in (Status.FULL, Status.LIMIT):
                raise
            self.region.grow(self.offset_of(rows))

    def await_servers(self, region: Region, offset: int, length: int) -> None:
        """Until they take writes to these bytes. It adds zeros, which do no harm however late."""
        last = offset + length - 1
        places = np.append(np.arange(offset, last, region.block_bytes), last)
        handle, zeros, byte = region._handle, bytes(len(places)), element_of(np.dtype("i1"))
        status = lib.ff_scatter_add(handle, places.tobytes(), len(places), 1, zeros, byte)
        if status != Status.DATA_LOST:  # The write may replace that block.
            check(status)

    def read(self) -> tuple[bytes, Header]:
        if (header := parse(text := self._read_text(), self.region._id)) is None:
            raise ValueError(f"region '{self.region.name}' has no header that can be changed")
        if header.row_values() != self._row_values:
            raise ValueError(f"table '{self.region.name}' can't grow by rows of another shape")
        return text, header

    def _read_text(self) -> bytes:
        text = new_bytes(TEXT_BYTES)
        check(lib.ff_gather(self.region._handle, _START, 1, TEXT_BYTES, text))
        return text


class _Displaced(Exception):
    """The length will never reach the rows that an append had claimed."""


class _Append:
    """One call, and the header as it last read it."""

    def __init__(self, table: Appends) -> None:
        self._table, self._region = table, table.region
        self._text, self._header = table.read()
        self._mark = -1
        self._times_ns = _write_times_ns.setdefault(table.region._job, {})
        self._terms_ms = list(TERMS_MS)  # For its writes: the present one, and the longer ones.
        self._term_began_ns = 0  # No later than anybody can have seen that.
        # Since when each claim has stood, and has been the first in line or not.
        self._seen_ns: dict[tuple[int, Claim, bool], int] = {}

    def run(self, rows: NDArray[Any]) -> range:
        # A piece that misses its term is sent again, which makes a slow link slower still.
        expected_ns = self._times_ns.get(_size_in_bits(rows), 0)
        while len(self._terms_ms) > 1 and self._terms_ms[0] * _MS < _SLACK * expected_ns:
            del self._terms_ms[0]
        return self._repeat(lambda: self._append(rows))

    def fill_spare_room(self, writes_for: Callable[[range], Iterable[Write]]) -> None:
        self._repeat(lambda: self._fill(writes_for))

    def _append(self, rows: NDArray[Any]) -> range:
        claim = self._claim(len(rows))
        offset = self._table.offset_of(claim.start)
        if rows.nbytes >= self._region.block_bytes:
            # To replace a lost block would hide that its rows' states must be brought back too.
            require_no_lost_extent(self._region, offset, rows.nbytes)
        self._write(self._region, offset, rows)
        self._commit(claim)
        return range(claim.start, claim.stop)

    def _fill(self, writes_for: Callable[[range], Iterable[Write]]) -> range:
        claim = self._claim(None)
        spare = range(claim.start, claim.stop)
        for write in writes_for(spare) if spare else ():
            self._renew()
            self._write(*write)
        self._withdraw()
        return spare

    def _repeat(self, attempt: Callable[[], range]) -> range:
        try:
            while True:
                with contextlib.suppress(_Displaced):
                    return attempt()
                self._withdraw()
                if self._mark in self._header.ousted_marks and len(self._terms_ms) > 1:
                    del self._terms_ms[0]
        except BaseException:
            with contextlib.suppress(Error, ValueError):
                self._withdraw()
            raise

    def _claim(self, count: Optional[int]) -> Claim:
        """With no count it takes all the spare rows, once nobody else has any."""
        while self._mark not in (claims := self._header.claims):
            has_gap = len(self._header.in_line()) < len(claims)  # Those beyond it are leaving.
            if has_gap or (claims and count is None):
                self._wait()
                continue
            start = max([self._header.rows, *(claim.stop for claim in claims.values())])
            stop = max(self._table.capacity(), start) if count is None else start + count
            if stop == start:
                return Claim(start, stop, 0)
            self._table.make_room(stop)
            self._mark = int.from_bytes(os.urandom(8), "little")
            claim = Claim(start, stop, self._terms_ms[0])
            wanted = self._header._replace(claims=claims | {self._mark: claim})
            if not claims and not _fits(wanted):
                wanted = wanted.shortened()
            if _fits(wanted):
                self._term_began_ns = _now_ns()
                self._swap(wanted)
            elif claims:
                self._wait()
            else:
                raise ValueError(f"the dtype of '{self._region.name}' fills its header")
        return claims[self._mark]

    def _write(self, region: Region, offset: int, rows: NDArray[Any]) -> None:
        for number, piece in enumerate(pieces(rows, _PIECE_BYTES)):
            if number > 0:
                self._renew()
            while not self._write_in_term(region, offset, piece):
                # So an outage costs one term, however long it lasts.
                self._table.await_servers(region, offset, piece.nbytes)
                del self._terms_ms[0]
                self._renew()
            offset += piece.nbytes

    def _write_in_term(self, region: Region, offset: int, piece: NDArray[Any]) -> bool:
        """False if the term ended before the job's timeout did."""
        term_ns, began_ns = self._terms_ms[0] * _MS, _now_ns()
        try:
            region._scatter_before(self._term_began_ns + term_ns, offset, piece)
        except Error as error:
            is_late = error.status in (Status.TIMEOUT, Status.WRITE_UNKNOWN)
            has_ended = (_now_ns() - self._term_began_ns) * _CLOCK_MARGIN >= term_ns
            if is_late and has_ended and len(self._terms_ms) > 1:
                return False
            raise
        if (took_ns := _now_ns() - began_ns) <= term_ns:  # Otherwise this process was paused.
            self._times_ns[_size_in_bits(piece)] = took_ns
        return True

    def _commit(self, claim: Claim) -> None:
        self._read()
        while True:
            self._require_place()
            if self._header.rows != claim.start:
                self._wait()
            elif self._raise_length(claim.stop):
                return

    def _raise_length(self, rows: int) -> bool:
        """A swap gives no answer, but a claim that has gone, and was not ousted, went by this."""
        ousted = self._header.ousted
        self._offer(self._header.without(self._mark)._replace(rows=rows))
        doubt = f"the rows may have been appended to '{self._region.name}'"
        try:
            self._read()
        except (Error, ValueError) as error:
            raise Error(Status.WRITE_UNKNOWN, f"{doubt}, but its header can't be read") from error
        header = self._header
        if header.rows < rows or self._mark in header.ousted_marks:
            return False
        if header.ousted - ousted > len(header.ousted_marks):
            raise Error(Status.WRITE_UNKNOWN, f"{doubt}, but it was too long ago to tell")
        return True

    def _require_place(self) -> None:
        if self._mark not in self._header.in_line():
            raise _Displaced

    def _renew(self) -> None:
        claim = self._header.claims[self._mark]
        claim = claim._replace(term_ms=self._terms_ms[0], beat=(claim.beat + 1) % 1_000_000)
        while self._header.claims[self._mark] != claim:
            self._term_began_ns = _now_ns()
            self._swap(self._header._replace(claims=self._header.claims | {self._mark: claim}))
            self._require_place()

    def _withdraw(self) -> None:
        """Its rows are free at once, since a write in doubt never replaces a later one."""
        self._read()
        while self._mark in self._header.claims:
            self._swap(self._header.without(self._mark))

    def _wait(self) -> None:
        """For a moment, unless there is an earlier claim whose term is over."""
        now, wanted = _now_ns(), self._header
        standing = [(mark, each, each.start == wanted.rows) for mark, each in wanted.claims.items()]
        self._seen_ns = {each: self._seen_ns.get(each, now) for each in standing}
        for (mark, claim, _), since in self._seen_ns.items():
            if mark == self._mark:
                break
            is_over = now - since > claim.term_ms * _MS * _CLOCK_MARGIN
            if is_over and mark not in wanted.in_line()[1:]:
                wanted = wanted.ousting(mark)
        if wanted is not self._header:
            return self._swap(wanted)
        time.sleep(min((now - max(self._seen_ns.values())) / 8e9, 0.005))
        self._read()

    def _read(self) -> None:
        self._text, self._header = self._table.read()

    def _offer(self, wanted: Header) -> None:
        self._region.compare_swap(0, self._text, wanted.text().ljust(TEXT_BYTES))

    def _swap(self, wanted: Header) -> None:
        self._offer(wanted)
        self._read()


def _size_in_bits(rows: NDArray[Any]) -> int:
    return min(rows.nbytes, _PIECE_BYTES - 1).bit_length()


def _fits(header: Header) -> bool:
    """The length gains digits only as a claim goes, which has more."""
    return len(header.text()) <= TEXT_BYTES
