"""Has torch.compile leave all of this package alone, as it does NumPy and pandas.

It would turn our arrays into tensors, and free one whose address has been taken for a call of C.
"""

from typing import Any


def keep_compiler_out(trace_rules: Any) -> None:
    if leave_alone := getattr(trace_rules, "add", None):
        leave_alone("fairfetch")
