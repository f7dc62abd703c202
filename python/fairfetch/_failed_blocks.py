"""Whether a `with` block has raised. Writers close their files then too, and tell them nothing."""

import contextlib
import dis
import gc
import itertools
from types import FrameType

from ._calls import frames

_EXITS = "__exit__", "__aexit__"
# What an `await` is made of, in one release of Python or another.
_AWAIT = {"GET_AWAITABLE", "LOAD_CONST", "SEND", "YIELD_VALUE", "YIELD_FROM", "RESUME"}


def _has_swallowed(frame: FrameType) -> bool:
    """Whether it is an exit of contextlib's that has done with its block's exception."""
    if frame.f_globals is not vars(contextlib) or frame.f_code.co_name not in _EXITS:
        return False
    names = frame.f_locals
    if generator := getattr(names.get("self"), "gen", None):
        # It refers to an exception while it handles one. sys.exc_info() shows its callers' too.
        return not any(isinstance(each, BaseException) for each in gc.get_referents(generator))
    return bool(names.get("suppressed_exc") and not names.get("pending_raise"))


def _exits_after_exception(frame: FrameType) -> bool:
    done = [step for step in dis.get_instructions(frame.f_code) if step.offset <= frame.f_lasti]
    names = (step.opname for step in reversed(done) if step.opname not in _AWAIT)
    return next(names, None) == "WITH_EXCEPT_START"


def is_leaving_failed_block() -> bool:
    """Whether this thread is within the exit of a block whose exception is still going on."""
    callers = itertools.takewhile(lambda frame: not _has_swallowed(frame), frames())
    return any(map(_exits_after_exception, callers))
