"""The hidden region that becomes a file's next version."""

import contextlib
import os
import time
from typing import IO, Callable, Optional

import numpy as np

from ._abi import BLOCK_SIZE, Error, Status
from ._file_names import as_os_errors
from .job import Job
from .region import STEP_BYTES, Region

# A removed or replaced file takes room until the cache of open files has let go of it.
_FREEING_SECONDS, _RETRY_SECONDS = 2.0, 0.1


class NewVersion:
    def __init__(self, job: Job, name: str, replace: bool, after: Callable[[], object]) -> None:
        """It calls `after` once it is published."""
        self.name, self._job, self._replace, self._after = name, job, replace, after
        self._region: Optional[Region] = None
        self._is_loaded = False

    def _create(self, size_bytes: int) -> Region:
        deadline = time.monotonic() + _FREEING_SECONDS
        with as_os_errors(self.name, is_new=True):
            while True:
                try:
                    return self._job.create(self.name, size_bytes, "sealed", replace=self._replace)
                except Error as error:
                    if error.status != Status.FULL or time.monotonic() > deadline:
                        raise
                time.sleep(_RETRY_SECONDS)

    def load(self, source: IO[bytes]) -> Region:
        if self._region is None:
            self._region = self._create(source.seek(0, os.SEEK_END))
        region = self._region
        source.seek(0)
        for first in range(0, 0 if self._is_loaded else region.blocks, STEP_BYTES // BLOCK_SIZE):
            part = source.read(STEP_BYTES)[:region.size_bytes - first * BLOCK_SIZE]
            part += bytes(-len(part) % BLOCK_SIZE)
            region.write(first + np.arange(len(part) // BLOCK_SIZE), part)
        self._is_loaded = True
        return region

    def publish(self, source: IO[bytes]) -> None:
        with contextlib.closing(self), as_os_errors(self.name, is_new=True):
            self.load(source).seal()
        self._after()

    def close(self) -> None:
        if self._region is not None:
            self._region.close()
        self._region, self._is_loaded = None, False
