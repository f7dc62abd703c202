"""Shows how far a long call has come."""

import math
import sys
import time
from typing import Optional


class Display:
    """One line that is rewritten on a terminal, and else a line now and then."""

    def __init__(self, name: str, unit: str, is_shown: bool) -> None:
        is_shown = is_shown and sys.stderr is not None
        self._name, self._unit = name, unit
        self._due = time.monotonic() + 1 if is_shown else math.inf
        self._is_terminal, self._has_line = is_shown and sys.stderr.isatty(), False

    def show(self, stage: str, done: int, total: Optional[int]) -> None:
        if time.monotonic() < self._due:
            return
        self._due = time.monotonic() + (0.2 if self._is_terminal else 10)
        of_total = "" if total is None else f" of {total:,}"
        line = f"{self._name}: {stage}, {done:,}{of_total} {self._unit}"
        sys.stderr.write(f"\r{line}\033[K" if self._is_terminal else f"{line}\n")
        sys.stderr.flush()
        self._has_line = self._is_terminal

    def close(self) -> None:
        if self._has_line:
            sys.stderr.write("\r\033[K")
