"""A weak set that runs no Python code when a member goes."""

import weakref
from typing import Generic, Iterator, TypeVar

Member = TypeVar("Member")


class WeakSet(Generic[Member]):
    """weakref.WeakSet's callback would swallow a Ctrl-C that came during a slow close before it.

    Threads may add and iterate at once.
    """

    def __init__(self) -> None:
        self._references: set[weakref.ref[Member]] = set()

    def add(self, member: Member) -> None:
        self._references.add(weakref.ref(member, self._references.discard))

    def __iter__(self) -> Iterator[Member]:
        members = (reference() for reference in self._references.copy())
        return (member for member in members if member is not None)
