"""Keeps Python from ending while pyarrow's threads still let go of a file.

They may do that after the read has returned. Python stops a thread that asks for the GIL during its
end, and pyarrow then waits for that thread for ever. See journal/bugs/pyarrow-hangs-at-exit.md.
"""

import atexit
import io
import sys
import time

from ._abi import Owner
from ._weak import WeakSet

_MOST_SECONDS = 0.5  # The program itself may be keeping the file.
_PAUSE_SECONDS = 0.01

files: WeakSet[io.RawIOBase] = WeakSet()


@atexit.register
def _wait_for_files() -> None:
    """Until two looks find nothing, since a thread goes on for a moment after each step."""
    deadline, quiet_looks = time.monotonic() + _MOST_SECONDS, 0
    while "pyarrow" in sys.modules and quiet_looks < 2:
        time.sleep(_PAUSE_SECONDS)
        if is_late := time.monotonic() >= deadline:
            Owner.stop_counting()  # The program's daemon threads may go on closing for ever.
        is_open = not is_late and not all(each.closed for each in files)
        quiet_looks = 0 if is_open or Owner.is_any_being_freed() else quiet_looks + 1
