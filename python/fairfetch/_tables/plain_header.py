"""The length of a writable table that takes no appends, but that a restore may lengthen."""

import math
from typing import Optional

from fairfetch._core import npy
from fairfetch._core.layout import Layout
from fairfetch.region import Region


class PlainHeader:
    """Thread-safe."""

    def __init__(self, region: Region, layout: Layout) -> None:
        self._region, self._size_bytes = region, layout.offset
        self._row_values = math.prod(layout.shape[1:])  # Its holder may have cut other rows.
        self._known: tuple[bytes, Optional[int]] = b"", None  # The last text, and its length.

    def length(self) -> Optional[int]:
        """None if the header gives none."""
        text, (known_text, rows) = self._region.gather(0, self._size_bytes).tobytes(), self._known
        if text != known_text:
            try:
                rows = math.prod(npy.parse(lambda length: text[:length]).shape) // self._row_values
            except ValueError:
                rows = None
            self._known = text, rows
        return rows
