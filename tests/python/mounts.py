"""Mounts the test's cluster."""

import contextlib
import os
import subprocess
import tempfile
from pathlib import Path

import pytest
from harness import FAIRFETCH, attempt, wait_for

LINUX = list(map(int, os.uname().release.split(".")[:2]))
needs_shared_mappings = pytest.mark.skipif(LINUX < [6, 6], reason="it needs Linux 6.6")
needs_backing_files = pytest.mark.skipif(
    os.getuid() != 0 or LINUX < [6, 12], reason="it needs root and Linux 6.12")


def error_of(call, *arguments):
    with pytest.raises(OSError) as caught:
        call(*arguments)
    return caught.value.errno


def contents(folder):
    return {p.relative_to(folder): p.is_dir() or p.read_bytes() for p in folder.rglob("*")}


def unshared(*words):
    if attempt("unshare", words[0], "true").returncode != 0:
        pytest.skip("it needs the right to make namespaces")
    return "unshare", *words


@contextlib.contextmanager
def mounted(node=0, local="16M", before=(), stderr=None, options=(), **environment):
    """Gives the folder and the process. `before` is a command that runs the mount."""
    if not os.access("/dev/fuse", os.R_OK | os.W_OK):
        pytest.skip("this machine has no /dev/fuse")
    folder = Path(tempfile.mkdtemp())
    command = [*before, FAIRFETCH, "mount", folder, "--local", local, "--node", str(node)]
    command += options
    scratch = tempfile.TemporaryDirectory()  # For the unfinished files that it leaves.
    environment = {**os.environ, "TMPDIR": scratch.name, **environment}
    with scratch, subprocess.Popen(command, env=environment, stderr=stderr) as process:
        try:
            wait_for(lambda: folder.is_mount() or process.poll() is not None)
            assert process.poll() is None
            yield folder, process
        finally:
            process.terminate()
    wait_for(lambda: str(folder) not in Path("/proc/mounts").read_text())
    folder.rmdir()


def start_agent(node):
    wait_for(lambda: attempt(FAIRFETCH, "cluster", "start", "agent", node).returncode == 0)
