"""This process's handle on a job, which follows it into workers through fork and pickle."""

import os
from typing import TYPE_CHECKING, Any, Optional, Protocol

from fairfetch._core.abi import Handle, check, lib, text
from fairfetch._core.weak import WeakSet

if TYPE_CHECKING:
    from fairfetch.region import Region

_all: "WeakSet[Membership]" = WeakSet()


class Keeper(Protocol):
    """It keeps a reservation between calls, and so could be in the way of whoever needs one now."""

    def give_back(self) -> None: ...


class Membership(Handle):
    """Its pickle holds the credential only if the program passed one."""

    def __init__(self, credential: Optional[str], attach: Any, *arguments: object) -> None:
        super().__init__(lib.ff_detach)
        check(attach(*arguments, self.out()))
        self.regions: "WeakSet[Region]" = WeakSet()  # All but those that an unpickled Job opened.
        self.keepers: WeakSet[Keeper] = WeakSet()
        self._credential = credential
        self._token: bytes = lib.ff_job_token(self)
        self._joined_by = self._token  # It differs if that job is another node's.
        _all.add(self)

    def give_back_idle(self) -> None:
        for keeper in self.keepers:
            keeper.give_back()

    def __reduce__(self) -> tuple[Any, ...]:
        return _join, (self._token, self._credential)


def _join(token: bytes, credential: Optional[str], *_: object) -> Membership:
    """Stored pickles name it. Those of release 0.2 have one more argument."""
    secret = None if credential is None else text(credential)
    # All that is unpickled in one process shares one handle.
    if known := next((each for each in _all if token in (each._token, each._joined_by)), None):
        return known
    joined = Membership(credential, lib.ff_join, token, secret)
    joined._joined_by = token
    return joined


def _inherit() -> None:
    try:
        check(max(map(lib.ff_inherit, _all), default=0))  # One's failure must not stop the others.
    finally:
        lib.ff_drop_bequests()


# A parent's hook that was written in Python would run the handlers of signals that came meanwhile,
# and Python drops what a hook raises, such as KeyboardInterrupt.
os.register_at_fork(before=lib.ff_expect_heir, after_in_child=_inherit)
