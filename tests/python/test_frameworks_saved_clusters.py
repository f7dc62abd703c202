"""Training goes on in the clusters that earlier releases saved. Never regenerate a sample.

Each has what tests/control/formats_test.cpp reads, and the tables `model/*` of zeros. Row 3 of
each took a step of Adagrad with gradients of 3, then came a snapshot, and then a step with
gradients of 4. Row 3 of `model/table` was appended. From 0.5.0 on, `model` is a renamed folder.
"""

import base64
import contextlib
import json
import os
import shutil
from pathlib import Path

import pytest
import torch
from harness import FAIRFETCH, SOURCE, attempt, local_cluster, output

import fairfetch
from fairfetch.torch import Adagrad, Embedding

pytestmark = pytest.mark.timed

# The folder of each sample's snapshot, and its tables.
SAMPLES = {
    "4-trained": ("epoch", ["table"]),  # 0.3.0
    "6": ("epoch", ["table"]),  # 0.5.0
    "7": ("epoch", ["table", "inline"]),  # 0.6.0
    "7-keyed": ("run/checkpoint-000001/model", ["table", "inline", "keyed"]),  # 0.7.0
}
AFTER_ONE_STEP = pytest.approx(-3 / 3)
AFTER_TWO_STEPS = pytest.approx(-3 / 3 - 4 / 5)
AFTER_THREE_STEPS = pytest.approx(-3 / 3 - 4 / 5 - 12 / 13)


@contextlib.contextmanager
def saved_cluster(name, power_cut=False):
    sample = SOURCE / "tests" / "control" / f"format-{name}"
    with local_cluster(servers=3):
        folder = Path(os.environ["FAIRFETCH_DIR"])
        output(FAIRFETCH, "cluster", "down")
        output(FAIRFETCH, "cluster", "start", "etcd", 0)
        etcdctl = ["etcdctl", "--endpoints=unix://0:0", "--dial-timeout=1m", "--command-timeout=1m"]
        output(*etcdctl, "del", "--prefix", "/", cwd=folder / "etcd")
        for key, value in json.loads((sample / "etcd.json").read_text()).items():
            text = base64.b64decode(value).decode("latin-1")
            output(*etcdctl, "put", key, input=text, encoding="latin-1", cwd=folder / "etcd")
        shutil.copytree(sample, folder, dirs_exist_ok=True)
        for save in folder.glob("server-*.data") if power_cut else ():
            save.unlink()
        (attempt if power_cut else output)(FAIRFETCH, "cluster", "up")
        with fairfetch.Job(timeout_ms=60_000) as job:
            yield job


def step(table, gradient):
    module = Embedding(table)
    optimizer = Adagrad(module, lr=1)
    (gradient * module(torch.tensor([3]))).sum().backward()
    optimizer.step()


@pytest.mark.parametrize("sample", SAMPLES)
def test_tables_go_on_from_their_saved_rows_and_states(sample):
    with saved_cluster(sample) as job:
        for name in SAMPLES[sample][1]:
            table = job.table(f"model/{name}")
            assert table[3] == AFTER_TWO_STEPS
            step(table, 12)
            assert table[3] == AFTER_THREE_STEPS
            assert job.table(f"{SAMPLES[sample][0]}/{name}")[3] == AFTER_ONE_STEP


@pytest.mark.parametrize("sample", SAMPLES)
def test_a_saved_snapshot_restores_rows_and_states_after_a_power_cut(sample):
    with saved_cluster(sample, power_cut=True) as job:
        for name in SAMPLES[sample][1]:
            job.restore({f"model/{name}": job.table(f"{SAMPLES[sample][0]}/{name}")})
            table = job.table(f"model/{name}")
            assert table[3] == AFTER_ONE_STEP
            step(table, 4)
            assert table[3] == AFTER_TWO_STEPS


def test_a_saved_keyed_table_keeps_its_ids_and_goes_back_to_its_checkpoint():
    with saved_cluster("7-keyed") as job:
        table = job.table("model/keyed")
        assert table.keys().tolist() == [-5, 3, 1 << 40] and (table[1 << 40] == 7).all()
        assert table[12345][:2].tolist() == [0.008876975625753403, 0.001931685139425099]
        output(FAIRFETCH, "restore", "run")
        assert table.keys().tolist() == [-5, 3] and table[3] == AFTER_ONE_STEP


@pytest.mark.parametrize("folder", ["run", "top"])
def test_a_checkpoint_that_has_no_list_comes_back_after_a_power_cut(folder):
    """Release 0.8.0 took `run` of `model`, and `top` of "/", in place of the snapshot."""
    with saved_cluster("7-checkpoints", power_cut=True) as job:
        output(FAIRFETCH, "restore", folder)
        for name in "model/table", "model/keyed":
            assert job.table(name)[3] == AFTER_ONE_STEP
            step(job.table(name), 4)
            assert job.table(name)[3] == AFTER_TWO_STEPS


def test_what_the_eighth_release_left_unclear_or_half_restored_spoils_nothing():
    """`unclear` is of "/default/emb", which was then deleted. The restore of `halted` failed."""
    with saved_cluster("7-checkpoints") as job:
        assert "now means another" in attempt(FAIRFETCH, "restore", "unclear").stderr
        assert (job.table("emb")[:] == 1).all()
        assert "has not ended" in attempt(FAIRFETCH, "checkpoint", "new", "halted").stderr
        job.restore({"halted": job.table("saved")})
        output(FAIRFETCH, "checkpoint", "new", "halted")
