"""Picks kinds of calls out of a record, and puts them in words."""
import numpy as np

from record import (AUDIT, COUNTERS, LOST, OK, PENDING, READ, ROWS, TABLE_SPACES, UNKNOWN, WRITE,
                    Array, History)

SHOWN = 10


def shown(history: History, wrong: Array) -> list[str]:
    indexes = np.flatnonzero(wrong) if wrong.dtype == bool else wrong
    more = [f"and {len(indexes) - SHOWN} more"] if len(indexes) > SHOWN else []
    return [history.describe(index) for index in indexes[:SHOWN]] + more


def shown_by_reason(history: History, wrong: dict[str, Array]) -> list[str]:
    return [f"{words}: {text}" for words, which in wrong.items() for text in shown(history, which)]


def answered(calls: Array) -> Array:
    return np.asarray(np.isin(calls["kind"], (READ, AUDIT)) & (calls["status"] == OK))


def registers(calls: Array) -> Array:
    return np.asarray(calls["space"].astype("u8") << np.uint64(32) | calls["block"])


def may_apply(calls: Array) -> Array:
    """A batch of rows that meets a lost block may have changed others."""
    partly = (calls["status"] == LOST) & np.isin(calls["space"], (ROWS, COUNTERS, *TABLE_SPACES))
    return np.asarray((calls["kind"] == WRITE)
                      & (np.isin(calls["status"], (OK, UNKNOWN, PENDING)) | partly))
