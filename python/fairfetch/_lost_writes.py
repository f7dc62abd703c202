"""Refuses `table[3][0] = 5`, which would change a copy that nobody can see again.

Only the caller's code tells that from `row = table[3]; row[0] = 5`, so its instructions are read.
See journal/bugs/write-through-a-row-is-dropped.md.
"""

import dis
import sys
from types import CodeType, FrameType
from typing import Any

import numpy as np

_MAX_KNOWN = 4096
_IN_PLACE = {"fill", "itemset", "partition", "put", "setfield", "sort"}
_INDEXES = {"STORE_SUBSCR": 1, "STORE_SLICE": 2}  # How many values lie above the array.
_JUMPS = {*dis.hasjrel, *dis.hasjabs}


def _is_lookup(step: dis.Instruction) -> bool:
    is_operator = step.opname == "BINARY_OP" and step.argrepr == "[]"  # Since Python 3.14.
    return is_operator or step.opname in ("BINARY_SUBSCR", "BINARY_SLICE")


def _is_only_written(steps: list[dis.Instruction], lookup: int, methods: set[str]) -> bool:
    """Follows the result, and any part or attribute taken of it, until it leaves the stack."""
    above, target = 0, 0
    for step in map(steps.__getitem__, range(lookup + 1, len(steps))):
        name = step.opname
        if step.offset < target or name in ("EXTENDED_ARG", "NOP"):
            continue
        if step.opcode in _JUMPS:  # Within an index, all ways forward meet again.
            target = step.argval
        effect = dis.stack_effect(step.opcode, step.arg, jump=target > step.offset)
        if above == 0 and name in ("LOAD_ATTR", "LOAD_METHOD", "STORE_ATTR"):
            if name == "STORE_ATTR" or step.argval in methods:
                return True
            if effect != 0:
                return False
        elif above == _INDEXES.get(name):
            return True
        elif name in ("COPY", "SWAP", "DUP_TOP_TWO") and (depth := step.arg or 2) > above:
            return name != "SWAP" and depth == above + 1 > 1  # As `+=` does to array and index.
        else:
            above += effect
            is_branch = name.startswith(("POP_JUMP", "POP_TOP", "JUMP_FORWARD"))
            if above < 0 or (above == 0 and not (is_branch or _is_lookup(step))):
                return False
    return False


def lost_writes_in(code: CodeType, methods: set[str]) -> frozenset[int]:
    bare = code.replace(co_consts=(None,) * len(code.co_consts))  # dis would take their repr.
    steps = list(dis.get_instructions(bare))
    lookups = (number for number, step in enumerate(steps) if _is_lookup(step))
    return frozenset(steps[at].offset for at in lookups if _is_only_written(steps, at, methods))


class Callers:
    def __init__(self, methods: set[str]) -> None:
        self._methods = methods  # Those that change a row in place.
        # By a code object's id: the offsets of its lookups that lose a write, and it, to reserve
        # the id. rows.cpp reads this, and calls `check` only for new code or one of those lookups.
        self.known: dict[int, tuple[frozenset[int], CodeType]] = {}
        self._is_ending = sys.is_finalizing

    def check(self, caller: FrameType) -> None:
        if self._is_ending():  # Python may have emptied any module, this one too.
            return
        code = caller.f_code
        if len(self.known) >= _MAX_KNOWN:
            self.known.clear()
        found = self.known.get(id(code)) or (lost_writes_in(code, self._methods), code)
        self.known[id(code)] = found
        if caller.f_lasti in found[0]:
            raise ValueError(
                "this would change only a copy of the table's rows: take `rows = table[ids]`, "
                "change that, and store it with `table[ids] = rows`"
            )


_OF_NUMBERS = Callers(_IN_PLACE)
_OF_TEXT = Callers(_IN_PLACE - {"partition"})  # A string's changes nothing.


def _has_text(dtype: "np.dtype[Any]") -> bool:
    fields = dtype.base.names or ()
    return dtype.base.kind in "SU" or any(_has_text(dtype.base[name]) for name in fields)


def callers_of(dtype: "np.dtype[Any]") -> Callers:
    return _OF_TEXT if _has_text(dtype) else _OF_NUMBERS
