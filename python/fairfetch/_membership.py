"""This process's handle on a job, which follows it into workers through fork and pickle."""

import os
import select
import threading
from typing import TYPE_CHECKING, Any, Optional

from ._abi import Handle, check, lib, text
from ._weak import WeakSet

if TYPE_CHECKING:
    from .region import Region

_all: "WeakSet[Membership]" = WeakSet()


class Membership(Handle):
    """Its pickle holds the credential only if the program passed one."""

    def __init__(
        self, credential: Optional[str], read_ahead_bytes: int, attach: Any, *arguments: object
    ) -> None:
        super().__init__(lib.ff_detach)
        check(attach(*arguments, self.out()))
        self.regions: "WeakSet[Region]" = WeakSet()  # All but those that an unpickled Job opened.
        self.sent_copies: "set[Region]" = set()
        self._credential, self.read_ahead_bytes = credential, read_ahead_bytes
        self._token: bytes = lib.ff_job_token(self)
        _all.add(self)

    def __reduce__(self) -> tuple[Any, ...]:
        return _join, (self._token, self._credential, self.read_ahead_bytes)


def _join(token: bytes, credential: Optional[str], read_ahead_bytes: int) -> Membership:
    secret = None if credential is None else text(credential)
    # All that is unpickled in one process shares one handle.
    known = next((each for each in _all if each._token == token), None)
    return known or Membership(credential, read_ahead_bytes, lib.ff_join, token, secret)


class _Fork(threading.local):
    """A fork returns to the parent once the child has inherited. If the parent closed a region
    first, nothing would hold that version for the child."""

    _PATIENCE_MS = 5000  # For a child that a debugger stops, or another package's hook holds up.

    def __init__(self) -> None:
        self._pipe: Optional[tuple[int, int]] = None

    def prepare(self) -> None:
        if any(True for _ in _all):
            self._pipe = os.pipe()

    def await_child(self) -> None:
        if self._pipe is None:
            return
        (reader, writer), self._pipe = self._pipe, None
        os.close(writer)
        try:
            answer = select.poll()
            answer.register(reader, select.POLLIN)
            answer.poll(self._PATIENCE_MS)
        finally:
            os.close(reader)

    def inherit(self) -> None:
        try:
            for membership in _all:
                check(lib.ff_inherit(membership))
        finally:
            if self._pipe is not None:
                (reader, writer), self._pipe = self._pipe, None
                os.write(writer, b"!")  # Another thread's child may have the pipe open too.
                os.close(writer)
                os.close(reader)


_fork = _Fork()
os.register_at_fork(
    before=_fork.prepare, after_in_parent=_fork.await_child, after_in_child=_fork.inherit
)
