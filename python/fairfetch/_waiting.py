"""Batches that have been read ahead. The iterator's writes to them are undone, the program's last.

What changes while the iterator runs is the iterator's. Any other change could be the program's, or
that of a loader's thread. See journal/bugs/lookahead-over-a-ring-of-buffers.md.
"""

import collections
import contextlib
import threading
from typing import Any, Iterator, NamedTuple, Optional

from ._snapshots import Part, Place, Snapshot, address_of, memory_of, owns_its_memory

_MOST_HELD_STEPS = 64
_MOST_HELD_BYTES = 64 << 20


def _refusal() -> RuntimeError:
    return RuntimeError(
        "Lookahead can't tell whether the program or the iterator overwrote an array of a batch, "
        "so its last batches may have been wrong. If the iterator reuses memory, have it yield "
        "copies. If it never does, pass reuses_memory=False"
    )


class _Written(NamedTuple):
    """Arrays that changed during one step of the program. Held, so no other gets their memory."""

    arrays: list[Part]  # As they were after it.
    memory: dict[Optional[int], int]


class Waiting:
    """Those of one pass. It raises if the right batch depends on who wrote, and nothing shows."""

    def __init__(self) -> None:
        self._batches: collections.deque[Snapshot] = collections.deque()  # As they were made.
        self._by_iterator: set[Place] = set()  # Where it is known to write.
        self._by_program: set[Place] = set()  # Where a change was taken for the program's.
        self._shared: set[Place] = set()  # Of those, where every batch has the same array.
        self._written: collections.deque[_Written] = collections.deque(maxlen=_MOST_HELD_STEPS)

    def __len__(self) -> int:
        return len(self._batches)

    @contextlib.contextmanager
    def iterating(self) -> Iterator[None]:
        before = [part for each in self._batches for part in each.parts_now()]
        yield
        self._by_iterator.update(part.place for part in before if part.has_changed())
        if self._by_iterator & self._by_program:
            raise _refusal()

    def add(self, batch: Any) -> None:
        self._batches.append(made := Snapshot(batch))
        again = [
            part for step in self._written for part in step.arrays
            if part.place not in self._by_iterator and made.array_at(address_of(part.thing))
        ]
        # With no write since, the change in that step may have been this very refill. A later
        # write shows nothing, as it may be the program's too.
        if any(part.place in self._by_program or not part.has_changed() for part in again):
            raise _refusal()

    def give(self) -> Iterator[Any]:
        """The oldest. It is to be resumed when the program asks for the next."""
        made = self._batches.popleft()
        lent, copied = [], set()
        for part in made.arrays:
            later = [twin for each in self._batches if (twin := each.array_at(part.address))]
            is_in_all = 0 < len(later) == len(self._batches)
            if part.place in self._by_iterator:
                if not is_in_all:  # A thread may refill it at any moment.
                    copied.add(part)
            elif part.place in self._shared:
                continue
            elif part.has_changed():
                if not is_in_all or later[-1].has_changed():
                    raise _refusal()
                self._shared.add(part.place)  # The iterator has since handed it out untouched.
                self._by_program.add(part.place)
            elif not is_in_all:
                lent.append(part.lent())
        yield made.restored(self._by_iterator, copied)
        self._note_written([part for part in lent if part.has_changed()])

    def _note_written(self, parts: list[Part]) -> None:
        """If their memory comes again, a loader may have been filling it."""
        while self._held_bytes() > _MOST_HELD_BYTES:
            self._written.popleft()
        has_threads = threading.active_count() > 1
        if parts:
            arrays = [Part(part.thing, part.place, is_lent=has_threads) for part in parts]
            self._written.append(_Written(arrays, dict(memory_of(part.thing) for part in parts)))
        # Another thread or process may have begun a refill, and finish it later.
        self._by_program.update(
            part.place for part in parts if has_threads or not owns_its_memory(part.thing)
        )

    def _held_bytes(self) -> int:
        memory = {address: size for step in self._written for address, size in step.memory.items()}
        return sum(memory.values())
