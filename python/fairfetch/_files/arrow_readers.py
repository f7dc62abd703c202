"""The versions that one pyarrow dataset has read, which outlast its filesystem's.

A dataset keeps each footer for good, so it must not follow `invalidate_cache` to a newer version.
pyarrow calls a filesystem through a handler that it makes for each dataset, so they are kept there.
Datasets that share a handler can't be told apart, so it never forgets one.
"""

import sys

from fairfetch._core.calls import arguments_of


def versions_of_caller() -> dict[str, int]:
    """Of the handler for which this thread opens a file. If there is none, a new empty dict."""
    arrow = sys.modules.get("pyarrow.fs")
    function = getattr(getattr(arrow, "FSSpecHandler", None), "open_input_file", None)
    call = None if function is None else arguments_of(function)
    attributes: dict[str, dict[str, int]] = {} if call is None else vars(call["self"])
    return attributes.setdefault("_fairfetch_versions", {})
