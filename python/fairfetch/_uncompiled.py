"""Has torch.compile leave all of this package alone, as it does NumPy and pandas.

It would turn our arrays into tensors, and free one whose address has been taken for a call of C.
"""

import sys


class _Watcher:
    """A finder that finds nothing. The compiler takes seconds to import, so this waits until the
    program does that. The compiler's list is ready long before the last of its own imports.
    """

    _is_done = False

    def find_spec(self, *_: object, **__: object) -> None:
        rules = None if self._is_done else sys.modules.get("torch._dynamo.trace_rules")
        if leave_alone := getattr(rules, "add", None):
            self._is_done = True
            leave_alone(__package__)


def keep_compiler_out() -> None:
    sys.meta_path.insert(0, watcher := _Watcher())
    watcher.find_spec()
