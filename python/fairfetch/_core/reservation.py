"""A part of a job's `local_bytes`, for copies that this process keeps in its own memory."""

import contextlib
import ctypes
import time

from fairfetch._core.abi import Error, Handle, check, lib

_RENEWAL_SECONDS = 0.5  # A pin may have taken some of it back.


class Reservation(Handle):
    """It lasts until it is dropped. It only saves time, so a failure just grants nothing."""

    def __init__(self, job: Handle) -> None:
        super().__init__(lib.ff_reservation_free, job)
        check(lib.ff_reservation_new(job, self.out()))
        self.granted = self.most = self._asked = 0
        self._due = 0.0

    def resize(self, size_bytes: int) -> int:
        """Gives the bytes that are granted. Asking for the same size again mostly costs nothing."""
        if size_bytes == self._asked and time.monotonic() < self._due:
            return self.granted
        granted, most = ctypes.c_uint64(), ctypes.c_uint64()
        with contextlib.suppress(Error):
            check(lib.ff_reservation_resize(self, size_bytes, *map(ctypes.byref, (granted, most))))
        self.granted, self.most, self._asked = granted.value, most.value, size_bytes
        self._due = time.monotonic() + _RENEWAL_SECONDS
        return self.granted
