"""What an agent serves when it is continued."""

import os
import signal
import threading

import numpy as np
import pytest
from harness import FAIRFETCH, first, output

import fairfetch


@pytest.mark.xfail(strict=False, reason="it answers before it reads the map that waits for it")
def test_a_continued_agent_serves_nothing_that_was_deleted_meanwhile():
    agent = first("agent")
    with fairfetch.Job() as job:
        region = job.store("doomed", np.ones(9)).region
        region.read(0)
        os.kill(agent, signal.SIGSTOP)
        try:
            output(FAIRFETCH, "region", "delete", "default/doomed")
        finally:
            threading.Timer(0.5, os.kill, (agent, signal.SIGCONT)).start()
        with pytest.raises(fairfetch.Error):
            region.read(0)
