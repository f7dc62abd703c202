"""The hidden region that becomes a file's next version."""

import contextlib
import os
import time
from typing import IO, Callable, Optional

import numpy as np

from fairfetch._core.abi import BLOCK_SIZE, Error, Status
from fairfetch._files.file_names import as_os_errors
from fairfetch.job import Job
from fairfetch.region import STEP_BYTES, Region

# A removed or replaced file takes room until the cache of open files has let go of it.
_FREEING_SECONDS, _RETRY_SECONDS = 2.0, 0.1


class NewVersion:
    def __init__(self, job: Job, name: str, replace: bool, after: Callable[[], object]) -> None:
        """It calls `after` once it is published."""
        self.name, self._job, self._replace, self._after = name, job, replace, after
        self._region: Optional[Region] = None  # Once it is loaded.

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
        """A table's header counts its rows, so the source's start is read before its size."""
        if self._region is not None:
            return self._region
        source.seek(0)
        part = source.read(STEP_BYTES)
        size = len(part) if len(part) < STEP_BYTES else source.seek(0, os.SEEK_END)
        with contextlib.ExitStack() as on_failure:
            region = on_failure.enter_context(self._create(size))
            for start in range(0, size, STEP_BYTES):
                if start > 0:
                    source.seek(start)
                    part = source.read(min(STEP_BYTES, size - start))
                part += bytes(-len(part) % BLOCK_SIZE)
                region.write(start // BLOCK_SIZE + np.arange(len(part) // BLOCK_SIZE), part)
            on_failure.pop_all()
        self._region = region
        return region

    def publish(self, source: IO[bytes]) -> None:
        with contextlib.closing(self), as_os_errors(self.name, is_new=True):
            self.load(source).seal()
        self._after()

    def close(self) -> None:
        if self._region is not None:
            self._region.close()
        self._region = None
