"""A checkpoint that was reported can be restored, into the tables that it came from."""

import io
import os
import re
import time

import fairfetch
import numpy as np
import pytest
from fairfetch._tables.step_abi import Method, open_state
from harness import FAIRFETCH, attempt, output, wait_for
from test_checkpoints import checkpoint_ages, checkpointing, job, names_in
from test_disks import lose_every_server

__all__ = ["job"]
pytestmark = pytest.mark.timed


def filled(job, name, value, shape=(100, 16), dtype="f4"):
    return job.store(name, np.full(shape, value, dtype), writable=True)


def values_of(job, name):
    return np.unique(job.table(name)[:]).tolist()


def add_tenant(name):
    """Gives its environment."""
    credential = output(FAIRFETCH, "tenant", "add", name).split()[-1]
    return os.environ | {"FAIRFETCH_CREDENTIAL": credential}


def job_in(environment):
    return fairfetch.Job(credential=environment["FAIRFETCH_CREDENTIAL"], timeout_ms=60_000)


def set_quota(size_bytes):
    output(FAIRFETCH, "tenant", "set", "default", "--quota", int(size_bytes))


@pytest.mark.parametrize("tenant", ["default", "search"])
def test_an_own_folder_is_never_taken_for_a_tenant(job, tenant):
    add_tenant("search")
    filled(job, "emb", 1)
    filled(job, f"/{tenant}/emb", 2)
    output(FAIRFETCH, "checkpoint", "run", f"/{tenant}/emb")
    job.delete(f"/{tenant}/emb")
    output(FAIRFETCH, "restore", "run")
    assert values_of(job, "emb") == [1] and values_of(job, f"/{tenant}/emb") == [2]


def test_a_name_that_has_changed_owners_is_not_overwritten(job):
    with job_in(add_tenant("search")) as other:
        filled(other, "emb", 7)
        filled(job, "/search/emb", 1)
        output(FAIRFETCH, "checkpoint", "own", "search/emb")
        job.rename_folder("/search", "moved")
        output(FAIRFETCH, "region", "grant", "search/emb", "default", "--write")
        assert "hide" in attempt(FAIRFETCH, "restore", "own").stderr
        assert values_of(other, "emb") == [7]
        output(FAIRFETCH, "checkpoint", "theirs", "search/emb")
        output(FAIRFETCH, "region", "revoke", "search/emb", "default")
        job.rename_folder("moved", "/search")
        assert "another tenant's" in attempt(FAIRFETCH, "restore", "theirs").stderr
        assert values_of(job, "/search/emb") == [1]


def test_names_may_begin_with_the_tenants_own(job):
    tables = [filled(job, name, 1) for name in ("emb", "model/bias")]
    output(FAIRFETCH, "checkpoint", "default/run", "default/emb", "default/model")
    job.scatter([(each, slice(None), 2) for each in tables])
    output(FAIRFETCH, "restore", "default/run")
    assert values_of(job, "default/emb") == values_of(job, "model/bias") == [1]
    assert len(names_in(job, "run/")) == 3 and not names_in(job, "default/")


def test_the_top_folder_stands_for_its_tables_and_not_their_states(job):
    open_state(filled(job, "emb", 1), Method.ADAM)
    job.create("empty/", 0)
    output(FAIRFETCH, "checkpoint", "run", "/")
    lose_every_server()
    output(FAIRFETCH, "restore", "run")
    assert values_of(job, "emb") == [1]


def test_the_regions_that_stand_for_folders_are_no_tables(job):
    table = filled(job, "model/emb", 1)
    output(FAIRFETCH, "checkpoint", "run", "model")
    for folder in "", "model/":  # As `cp -r` makes them on the mount.
        job.create(f"run/checkpoint-000001/{folder}", 0, "sealed").seal()
    table[:] = 2
    output(FAIRFETCH, "restore", "run")
    assert values_of(job, "model/emb") == [1]
    output(FAIRFETCH, "checkpoint", "run", "model", "--keep", 1)
    assert not names_in(job, "run/checkpoint-000001")


def test_none_is_kept_of_bare_rows_that_have_states(job):
    open_state(fairfetch.Table(job.create("bare", 6400, row_bytes=64), "f4", 16), Method.ADAGRAD)
    assert "its restore would fail" in attempt(FAIRFETCH, "checkpoint", "run", "bare").stderr
    assert not names_in(job, "run/")


def test_no_tenant_restores_rows_and_leaves_anothers_states(job):
    table, guest = filled(job, "emb", 1), add_tenant("guest")
    output(FAIRFETCH, "region", "grant", "default/emb", "guest", "--write")
    output(FAIRFETCH, "checkpoint", "run", "emb")
    with job_in(guest) as trainer:
        open_state(trainer.table("default/emb"), Method.ADAM)
    table[:] = 2
    assert "another tenant trains it" in attempt(FAIRFETCH, "checkpoint", "other", "emb").stderr
    output(FAIRFETCH, "checkpoint", "run", "default/emb", env=guest)
    open_state(table, Method.ADAM)
    table[:] = 3
    assert "another tenant trains it" in attempt(FAIRFETCH, "restore", "run", env=guest).stderr
    assert values_of(job, "emb") == [3]


def test_none_is_kept_of_a_keyed_table_that_is_being_rebuilt(job):
    job.keyed_table("emb", 8)[np.arange(100)] = 1
    output(FAIRFETCH, "checkpoint", "run", "emb")
    region = job.open("emb")
    header = region.read(np.arange(1)).copy()
    header[0, 48:56] = 0xFF  # The generation, as a restore that was killed leaves it.
    region.write(np.arange(1), header)
    refusal = attempt(FAIRFETCH, "checkpoint", "run", "emb", "--force", "--keep", 1).stderr
    assert "only a part of its index" in refusal
    output(FAIRFETCH, "restore", "run")
    assert (job.table("emb")[np.arange(100)] == 1).all()


def test_a_remade_region_has_the_blocks_that_were_checkpointed(job):
    file = io.BytesIO()
    np.save(file, np.arange(500 * 7, dtype="f4").reshape(500, 7))
    blocks = np.frombuffer(file.getvalue().ljust(4 * 4096, b"\0"), "u1").reshape(4, 4096)
    job.create("data", file.tell(), "shared").write(np.arange(4), blocks)
    output(FAIRFETCH, "checkpoint", "run", "data")
    job.delete("data")
    output(FAIRFETCH, "restore", "run")
    assert np.array_equal(job.open("data").read(np.arange(4)), blocks)


def test_a_table_made_from_a_sealed_tables_snapshot_can_be_written(job):
    (copy,) = job.snapshot({"copy": job.store("sealed", np.ones((2000, 7), "f4"))})
    job.restore({"work": copy})
    job.table("work")[:] = 2
    assert values_of(job, "work") == [2]


def test_a_grantee_brings_a_keyed_table_back_after_a_power_cut(job):
    table, guest = job.keyed_table("emb", 8), add_tenant("guest")
    table[np.arange(100)] = 1
    output(FAIRFETCH, "region", "grant", "default/emb", "guest", "--write")
    output(FAIRFETCH, "checkpoint", "run", "default/emb", env=guest)
    lose_every_server()
    output(FAIRFETCH, "restore", "run", env=guest)
    assert (table[np.arange(100)] == 1).all()


def test_no_handle_gets_rows_of_another_type_after_a_power_cut(job):
    filled(job, "emb", 3)
    output(FAIRFETCH, "checkpoint", "run", "emb")
    served = job.store("emb", np.ones((100, 32)), writable=True, replace=True)
    lose_every_server()
    output(FAIRFETCH, "restore", "run")
    with pytest.raises(fairfetch.Error, match="deleted"):
        served[7]
    assert values_of(job, "emb") == [3]


def test_a_saved_scalar_keeps_its_bytes(job, tmp_path):
    np.save(tmp_path / "step.npy", 1234)
    output(FAIRFETCH, "put", "step", tmp_path / "step.npy")
    output(FAIRFETCH, "checkpoint", "run", "step")
    lose_every_server()
    output(FAIRFETCH, "restore", "run")
    output(FAIRFETCH, "get", "step", tmp_path / "back.npy")
    assert (tmp_path / "back.npy").read_bytes() == (tmp_path / "step.npy").read_bytes()


def test_one_may_have_nearly_as_many_tables_as_a_snapshot(job):
    regions = job.create_many({f"model/{number}": 8 for number in range(1990)}, "shared")
    job.publish_many(regions)
    output(FAIRFETCH, "checkpoint", "run", "model")
    regions[-1].scatter(0, np.ones(1))
    output(FAIRFETCH, "restore", "run")
    assert not regions[-1].gather(0, 8).any()


def test_the_room_that_a_killed_command_has_left_taken_stops_no_checkpoint(job):
    table = filled(job, "emb", 1, (1 << 14, 16))
    for _ in range(3):
        output(FAIRFETCH, "checkpoint", "run", "emb", "--keep", 3)
    set_quota(4.5 * table.nbytes)  # As if one that keeps two had stopped before its deletion.
    output(FAIRFETCH, "checkpoint", "run", "emb", "--keep", 2)
    assert {name[:6] for name in names_in(job, "run/checkpoint-")} == {"000003", "000004"}


def test_the_room_of_an_unfinished_one_stops_no_restore(job):
    table = filled(job, "emb", 1, (1 << 14, 16))
    output(FAIRFETCH, "checkpoint", "run", "emb")
    job.create("run/checkpoint-000002/.begun", 0)
    job.snapshot({"run/checkpoint-000002/emb": table})
    job.delete("emb")
    set_quota(2.5 * table.nbytes)
    output(FAIRFETCH, "restore", "run")
    assert values_of(job, "emb") == [1]


def test_the_metric_passes_over_one_that_has_lost_a_table(job):
    filled(job, "a", 1), filled(job, "b", 1)
    output(FAIRFETCH, "checkpoint", "run", "a", "b")
    between = time.time()
    output(FAIRFETCH, "checkpoint", "run", "a", "b")
    job.delete("run/checkpoint-000002/a")
    least = time.time() - between
    assert checkpoint_ages()["run"] >= least
    job.delete("run/checkpoint-000001/b")
    wait_for(lambda: not checkpoint_ages())


def test_two_begin_in_each_interval(job):
    filled(job, "a", 1)
    with checkpointing("run", "a", "--every", 4) as process:
        began = []
        for _ in range(4):
            took = float(re.search(r"after ([\d.]+) s", process.stdout.readline())[1])
            began.append((time.monotonic() - took, took))
    gaps = [later - (earlier + took) for (earlier, took), (later, _) in zip(began, began[1:])]
    assert min(gaps) < 3


def test_the_mark_that_an_earlier_release_left_in_the_folder_holds_checkpoints_off(job):
    filled(job, "a", 1)
    output(FAIRFETCH, "checkpoint", "run", "a")
    for remedy in ["restore", "run"], ["checkpoint", "run", "a", "--force"]:
        job.create("run/.restoring", 0, "sealed").seal()
        assert "a restore has not ended" in attempt(FAIRFETCH, "checkpoint", "run", "a").stderr
        output(FAIRFETCH, *remedy)
        output(FAIRFETCH, "checkpoint", "run", "a")
