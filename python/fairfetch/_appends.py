"""How processes append to one table together. No append waits for another.

The length is the first number of the shape in the table's .npy header. An append claims the rows
after all others' in a comment there, writes them, and then raises the length and drops its claim.
Each change of the header is a compare-and-swap. Appends may finish out of order, so it is the
reader of a new length who waits, for the claims below it.
"""

import contextlib
import os
import re
import time
from typing import Any, Callable, NamedTuple, Optional

from numpy.typing import NDArray

from ._abi import BLOCK_SIZE, Error, Status, check, lib, new_bytes
from ._layout import Layout
from .region import Region

# A claim that stands still for so long is taken to be a dead process's. That is longer than a
# write can take with the default timeout.
PATIENCE_S = 15.0

_TEXT_BYTES = BLOCK_SIZE // 2  # The most that one swap covers.
_TEXT = re.compile(rb"(?s)(\x93NUMPY.*'shape': \()(\d+)(,[\d, ]*\)\})(?: #((?: [\d:]+)+))?")
_START = bytes(8)
# Growing takes a controller's commit, so a region takes an eighth more, and at least this much.
_LEAST_SPARE_BYTES = 256 << 10


class _Claim(NamedTuple):
    start: int
    stop: int
    steps: int = 0  # That have been written, which shows that a long append is alive.


class _State(NamedTuple):
    rows: int
    claims: dict[int, _Claim]  # By their random marks, the oldest first.

    def without(self, mark: int, least_rows: int = 0) -> "_State":
        others = {each: claim for each, claim in self.claims.items() if each != mark}
        return _State(max(self.rows, least_rows), others)


class _Crowded(Exception):
    """The header has no room for another claim."""


class Appends:
    """Thread-safe."""

    def __init__(self, region: Region, layout: Layout) -> None:
        self._region, self._offset, self._row_bytes = region, layout.offset, layout.row_bytes
        self._known = b"", 0  # The last text that `length` saw, and its answer.
        self._given_up: set[int] = set()  # For a reader that may not change the header.

    @staticmethod
    def have_room(region: Region, layout: Layout) -> bool:
        return region.kind != "sealed" and layout.offset == region.first_block_bytes == BLOCK_SIZE

    def length(self) -> int:
        """It covers every append that has returned. It is 0 if the header gives none."""
        text, (known_text, rows) = self._read(), self._known
        if text != known_text:
            rows, claims = _parse(text) or _State(0, {})
            self._await({mark: claim for mark, claim in claims.items() if claim.start < rows})
            self._known = text, rows
        return rows

    def append(self, rows: NDArray[Any]) -> tuple[range, int]:
        """Gives their ids, and how many of the table's rows are known to be whole."""
        mark = int.from_bytes(os.urandom(8), "little")
        try:
            start, stop, _ = self._claim(mark, len(rows))
            for done in self._region._fill(self._offset + start * self._row_bytes, rows):
                if done < rows.nbytes:
                    self._show_life(mark, done)
            state = self._change(lambda state: state.without(mark, stop))
        except BaseException:
            # The next append may take these rows: a write in doubt never replaces a later one.
            with contextlib.suppress(Error, ValueError):
                self._change(lambda state: state.without(mark))
            raise
        whole = min([state.rows, *(claim.start for claim in state.claims.values())])
        return range(start, stop), whole

    def _claim(self, mark: int, count: int) -> _Claim:
        def with_claim(state: _State) -> _State:
            if mark in state.claims:
                return state
            start = max([state.rows, *(claim.stop for claim in state.claims.values())])
            self._make_room(start + count)
            return _State(state.rows, state.claims | {mark: _Claim(start, start + count)})

        while True:
            try:
                return self._change(with_claim).claims[mark]
            except _Crowded as crowded:
                self._await(dict([*crowded.args[0].items()][:1]))

    def _show_life(self, mark: int, done_bytes: int) -> None:
        def advanced(state: _State) -> _State:
            if mark not in state.claims:
                return state
            claim = state.claims[mark]._replace(steps=(done_bytes >> 20) % 1000)
            return _State(state.rows, state.claims | {mark: claim})

        self._change(advanced)

    def _make_room(self, rows: int) -> None:
        needed = self._offset + rows * self._row_bytes
        if self._region.holds(needed):
            return
        spare_rows = max(rows // 8, _LEAST_SPARE_BYTES // self._row_bytes)
        try:
            self._region.grow(needed + spare_rows * self._row_bytes)
        except Error as error:
            if error.status not in (Status.FULL, Status.LIMIT):
                raise
            self._region.grow(needed)

    def _await(self, claims: dict[int, _Claim]) -> None:
        """Until each has gone, or has stood still for too long."""
        waiting = {mark: (claim, time.monotonic()) for mark, claim in claims.items()}
        began = time.monotonic()
        while waiting:
            now = time.monotonic()  # Before the read, whose own delay proves nothing.
            present = (_parse(self._read()) or _State(0, {})).claims
            for mark, (claim, since) in list(waiting.items()):
                if mark not in present:
                    del waiting[mark]
                elif present[mark] != claim:
                    waiting[mark] = present[mark], time.monotonic()
                elif mark in self._given_up or now - since > PATIENCE_S:
                    self._give_up(mark, claim)
                    del waiting[mark]
            time.sleep(min((now - began) / 8, 0.02))

    def _give_up(self, mark: int, claim: _Claim) -> None:
        """Its rows stay its own, since its process may only be paused."""
        self._given_up.add(mark)
        try:
            self._change(lambda state: state.without(mark, claim.stop * (mark in state.claims)))
        except Error as error:
            if error.status != Status.READ_ONLY:
                raise

    def _read(self) -> bytes:
        text = new_bytes(_TEXT_BYTES)
        check(lib.ff_gather(self._region._handle, _START, 1, _TEXT_BYTES, text))
        return text

    def _change(self, changed: Callable[[_State], _State]) -> _State:
        """Swaps until `changed` finds nothing left to do."""
        while True:
            text = self._read()
            if (state := _parse(text)) is None:
                raise ValueError(f"region '{self._region.name}' has no header that can be changed")
            if (wanted := changed(state)) == state:
                return state
            desired = _compose(text, wanted)
            # The length may gain 19 digits while these claims last.
            if len(wanted.claims) > len(state.claims) and len(desired) + 19 > _TEXT_BYTES:
                if not state.claims:
                    raise ValueError(f"the dtype of '{self._region.name}' fills its header")
                raise _Crowded(state.claims)
            self._region.compare_swap(0, text, desired.ljust(_TEXT_BYTES))


def _parse(text: bytes) -> Optional[_State]:
    if not (parts := _TEXT.fullmatch(text.rstrip(b" "))):
        return None
    claims = [[*map(int, each.split(b":"))] for each in (parts[4] or b"").split()]
    return _State(int(parts[2]), {mark: _Claim(*fields) for mark, *fields in claims})


def _compose(earlier: bytes, state: _State) -> bytes:
    parts = _TEXT.fullmatch(earlier.rstrip(b" "))
    assert parts
    claims = b"".join(b" %d:%d:%d:%03d" % (mark, *claim) for mark, claim in state.claims.items())
    return b"%b%d%b%b" % (parts[1], state.rows, parts[3], claims and b" #" + claims)
