"""This process's handle on a job, which follows it into workers through fork and pickle."""

import os
import weakref
from typing import Any, Optional

from ._abi import Handle, check, lib, text

# By token, so that all that is unpickled in one process shares one handle.
_by_token: "weakref.WeakValueDictionary[bytes, Membership]" = weakref.WeakValueDictionary()
_all: "weakref.WeakSet[Membership]" = weakref.WeakSet()


class Membership(Handle):
    """Its pickle holds the credential only if the program passed one."""

    def __init__(
        self, credential: Optional[str], read_ahead_bytes: int, attach: Any, *arguments: object
    ) -> None:
        # Weak references last through __del__, so a fork or an unpickling would find a job that is
        # being detached. The owner's __del__ comes only after they have gone.
        owner = Handle(lib.ff_detach)
        super().__init__(lambda _: None, owner)
        check(attach(*arguments, owner.out()))
        self._as_parameter_ = owner._as_parameter_
        self._credential, self.read_ahead_bytes = credential, read_ahead_bytes
        self._token: bytes = lib.ff_job_token(self)
        _all.add(self)
        _by_token[self._token] = self

    def __reduce__(self) -> tuple[Any, ...]:
        return _join, (self._token, self._credential, self.read_ahead_bytes)


def _join(token: bytes, credential: Optional[str], read_ahead_bytes: int) -> Membership:
    secret = None if credential is None else text(credential)
    known = _by_token.get(token)
    return known or Membership(credential, read_ahead_bytes, lib.ff_join, token, secret)


def _inherit_all() -> None:
    for membership in _all:
        check(lib.ff_inherit(membership))


os.register_at_fork(after_in_child=_inherit_all)
