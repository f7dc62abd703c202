"""One job for all filesystems whose own would be alike, so that they share its cache."""

import contextlib
import ctypes
import os
from pathlib import Path
from typing import NamedTuple, Optional

from fairfetch._core.abi import JobKeywords
from fairfetch.job import Job

_getenv = ctypes.CFUNCTYPE(ctypes.c_char_p, ctypes.c_char_p)(("getenv", ctypes.CDLL(None)))


class _Shared(NamedTuple):
    job: Job
    folders_credential: Optional[bytes]


jobs: dict[object, _Shared] = {}


def _folders_credential(job: Job) -> Optional[bytes]:
    """A job takes it if it is given no other, and a new cluster in the folder has a new one."""
    folder = job._handle._token.split(b" ", 9)[-1]  # See JobIdentity::token.
    with contextlib.suppress(OSError):
        return Path(os.fsdecode(folder), "credential").read_bytes()
    return None


def shared_job(keywords: JobKeywords) -> Job:
    """It has the cluster and the credential that `Job(**keywords)` would have now."""
    folder = keywords.get("directory") or _getenv(b"FAIRFETCH_DIR")
    key = (
        os.getpid(),
        folder and os.path.realpath(folder),
        _getenv(b"FAIRFETCH_CREDENTIAL"),
        repr(sorted(keywords.items())),
    )
    job, credential = jobs.get(key, (None, None))
    if job is None or job._open_handle is None or credential != _folders_credential(job):
        job = Job(**keywords)
        jobs[key] = _Shared(job, _folders_credential(job))
    return job
