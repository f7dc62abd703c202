"""What checkpoints and restores mean for the other tenants of a table."""

import fairfetch
import numpy as np
import pytest
from fairfetch._tables.step_abi import Method, open_state
from harness import FAIRFETCH, attempt, output
from test_checkpoint_contents import add_tenant, filled, job_in, values_of
from test_checkpoints import job, names_in
from test_disks import lose_every_server

__all__ = ["job"]
pytestmark = pytest.mark.timed
STATES = ".state/"


@pytest.fixture
def guest(job):
    return add_tenant("guest")


def grant(name, *options):
    output(FAIRFETCH, "region", "grant", f"default/{name}", "guest", *options)


def revoke(name):
    output(FAIRFETCH, "region", "revoke", f"default/{name}", "guest")


def can_read(tenant, name):
    with job_in(tenant) as reader:
        try:
            return len(reader.table(f"default/{name}")[:]) != 0
        except fairfetch.Error as error:
            assert error.status == fairfetch.Status.DENIED
            return False


@pytest.mark.parametrize("event", ["none", "power cut", "revocation"])
def test_the_owners_restore_deletes_a_grantees_state(job, guest, event):
    table = filled(job, "emb", 1)
    grant("emb", "--write")
    output(FAIRFETCH, "checkpoint", "run", "emb")
    with job_in(guest) as trainer:
        open_state(trainer.table("default/emb"), Method.ADAM)
        assert names_in(trainer, STATES)
    table[:] = 2
    if event == "power cut":
        lose_every_server()
    elif event == "revocation":
        grant("emb")
    output(FAIRFETCH, "restore", "run")
    assert values_of(job, "emb") == [1]
    with job_in(guest) as trainer:
        assert not names_in(trainer, STATES)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it can't delete the owner's state")
def test_a_grantees_checkpoint_is_restored_after_the_owner_has_trained(job, guest):
    table = filled(job, "emb", 1)
    grant("emb", "--write")
    output(FAIRFETCH, "checkpoint", "run", "default/emb", env=guest)
    open_state(table, Method.ADAM)
    assert attempt(FAIRFETCH, "restore", "run", env=guest).returncode == 0


@pytest.mark.xfail(strict=True, raises=fairfetch.Error, reason="all blocks count as given out")
def test_a_rebuilt_keyed_table_has_room_for_a_grantees_ids(job, guest):
    job.keyed_table("users", 16)[np.arange(5000)] = 1
    grant("users", "--write")
    output(FAIRFETCH, "checkpoint", "run", "default/users")
    lose_every_server()
    output(FAIRFETCH, "restore", "run")
    with job_in(guest) as trainer:
        trainer.table("default/users")[[10**6]] = 2
    assert job.table("users")[[7, 10**6]][:, 0].tolist() == [1, 2]


def test_a_revocation_covers_earlier_checkpoints_and_outlasts_the_table(job, guest):
    filled(job, "salaries", 7)
    grant("*")
    output(FAIRFETCH, "checkpoint", "run", "salaries")
    assert can_read(guest, "run/checkpoint-000001/salaries")
    revoke("salaries")
    assert not can_read(guest, "run/checkpoint-000001/salaries")
    job.delete("salaries")
    assert not can_read(guest, "run/checkpoint-000001/salaries")


def test_a_revocation_covers_more_snapshots_than_one_commit_can_change(job, guest):
    table = filled(job, "salaries", 7)
    grant("*")
    for number in range(52):
        job.snapshot({f"copy-{number}": table})
    revoke("salaries")
    assert not can_read(guest, "copy-0")


def test_a_grant_on_a_copy_ends_for_open_handles_too(job, guest):
    table = filled(job, "salaries", 7)
    grant("*", "--write")
    revoke("salaries")
    (copy,) = job.snapshot({"draft": table}, writable=True)
    grant("draft", "--write")
    with job_in(guest) as writer:
        held = writer.table("default/draft")
        job.rename("draft", "final")
        with pytest.raises(fairfetch.Error):
            held[1] = 5
    assert (copy[:] == 7).all()


IS_STALE = pytest.mark.xfail(strict=True, raises=AssertionError, reason="no copy knows that name")


@pytest.mark.parametrize("is_deleted_first", [False, pytest.param(True, marks=IS_STALE)])
def test_a_lifted_exception_stays_lifted_in_a_remade_table(job, guest, is_deleted_first):
    filled(job, "prices", 1)
    grant("*")
    revoke("prices")
    output(FAIRFETCH, "checkpoint", "run", "prices")
    steps = [lambda: grant("prices"), lambda: job.delete("prices")]
    for step in reversed(steps) if is_deleted_first else steps:
        step()
    output(FAIRFETCH, "restore", "run")
    assert can_read(guest, "prices")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a padded copy names no source")
def test_a_copy_that_a_restore_pads_keeps_its_sources_exceptions(job, guest):
    sealed = job.store("salaries", np.ones((2000, 7), "f4"))
    grant("*")
    revoke("salaries")
    job.restore({"work": sealed})
    assert not can_read(guest, "work")
