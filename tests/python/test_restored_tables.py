"""A table whose appends a restore from a backup has undone, though its region had not grown."""

import os
import pickle
import shutil
import stat
from pathlib import Path

import numpy as np
import pytest
from harness import FAIRFETCH, output

import fairfetch
from fairfetch._tables.row_steps import Method, Step, Terms, take
from fairfetch.table import gather

pytestmark = pytest.mark.timed
USES = {
    "row": lambda table: table[15],
    "slice": lambda table: table[14:16],
    "take": lambda table: table.take([1, 15], np.empty((2, 4))),
    "ranges": lambda table: table.ranges([9], [12]),
    "gather": lambda table: gather([(table, [15])]),
    "future": lambda table: table.take_async([15]).result(),
    "step": lambda table: take([Step(table, np.array([15]), np.zeros((1, 4)), Terms(Method.SGD))]),
    "add": lambda table: table.add([15], np.zeros((1, 4))),
}


def sockets(folder, names):
    return [name for name in names if stat.S_ISSOCK(Path(folder, name).lstat().st_mode)]


@pytest.fixture(scope="module")
def outlived(tmp_path_factory):
    """Handles and a pickle that have seen 20 rows, of which 11 are left."""
    live, backup = os.environ["FAIRFETCH_DIR"], tmp_path_factory.mktemp("kept") / "backup"
    with fairfetch.Job() as job:
        job.store("log", np.ones((10, 4)), writable=True).append(np.ones((1, 4)))
    output(FAIRFETCH, "cluster", "down")
    shutil.copytree(live, backup, ignore=sockets)
    output(FAIRFETCH, "cluster", "up")
    with fairfetch.Job(timeout_ms=60_000) as job:
        job.table("log").append(np.ones((9, 4)))
        unused = [job.table("log") for _ in range(len(USES) + 1)]
        kept = job.table("log"), unused, pickle.dumps(job.table("log"))
        output(FAIRFETCH, "cluster", "down")
        shutil.rmtree(live)
        shutil.copytree(backup, live)
        output(FAIRFETCH, "cluster", "up")
        yield kept


def test_its_length_goes_back(outlived):
    table = outlived[0]
    assert table[-1].all() and len(table) == 11 and table.shape == (11, 4) and table[:].all()
    with pytest.raises(IndexError):
        table[15] = 9


def test_a_pickled_tables_length_goes_back_with_a_restore(outlived):
    assert pickle.loads(outlived[2]).shape == (11, 4)


@pytest.mark.parametrize("use", USES)
def test_an_undone_row_is_refused_before_the_length_is_asked_for(outlived, use):
    table = outlived[1].pop()
    with pytest.raises(IndexError):
        USES[use](table)
    assert table[10].all()


def test_a_future_gives_a_row_that_is_kept(outlived):
    assert outlived[1].pop().take_async([3]).result().all()
