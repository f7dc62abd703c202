"""A parent may close a region as soon as it has forked the worker that reads it."""

import subprocess
import sys

import pytest

pytestmark = pytest.mark.timed
PROGRAM = """
import os
reader, writer = os.pipe()
os.register_at_fork(after_in_child=lambda: os.read(reader, 1))  # Runs before the package's hook.
import fairfetch
import numpy as np
import pytest

job = fairfetch.Job()
fairfetch.Job().store("fork-order", np.ones((4, 4)))
table = job.table("fork-order")
if os.fork() == 0:
    os._exit(0 if table[0][0] == 1 else 1)
table.region.close()
fairfetch.Job().store("fork-order", np.zeros((4, 4)), replace=True)
os.write(writer, b'!')
assert os.wait()[1] == 0
"""


def test_a_worker_keeps_a_version_that_its_parent_closes_at_once() -> None:
    subprocess.run([sys.executable, "-c", PROGRAM], check=True, timeout=60)


INTERRUPTED = """
import os, signal, time
signal.signal(signal.SIGINT, signal.default_int_handler)
os.register_at_fork(after_in_child=lambda: os.kill(os.getppid(), signal.SIGINT))
import fairfetch

job = fairfetch.Job()
try:
    if os.fork() == 0:
        os._exit(0)
    for _ in range(6000):
        time.sleep(0.01)
except KeyboardInterrupt:
    print("interrupted")
"""


def test_ctrl_c_during_a_fork_is_raised() -> None:
    assert subprocess.check_output([sys.executable, "-c", INTERRUPTED]) == b"interrupted\n"
