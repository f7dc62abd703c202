"""Mounts the test's cluster."""

import contextlib
import os
import subprocess
import tempfile
from pathlib import Path

import pytest
from harness import FAIRFETCH, wait_for


def contents(folder):
    return {p.relative_to(folder): p.is_dir() or p.read_bytes() for p in folder.rglob("*")}


@contextlib.contextmanager
def mounted(node=0, local="16M", **environment):
    """Gives the folder and the process."""
    if not os.access("/dev/fuse", os.R_OK | os.W_OK):
        pytest.skip("this machine has no /dev/fuse")
    folder = Path(tempfile.mkdtemp())
    command = [FAIRFETCH, "mount", folder, "--local", local, "--node", str(node)]
    with subprocess.Popen(command, env={**os.environ, **environment}) as process:
        try:
            wait_for(lambda: folder.is_mount() or process.poll() is not None)
            assert process.poll() is None
            yield folder, process
        finally:
            process.terminate()
    wait_for(lambda: str(folder) not in Path("/proc/mounts").read_text())
    folder.rmdir()
