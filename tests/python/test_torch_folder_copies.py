"""`get` and `put` of a folder keep its tables' optimizers where they were."""

import numpy as np
import pytest
import torch
from harness import FAIRFETCH, attempt, output

import fairfetch
import fairfetch.torch as far
from fairfetch.fsspec import FileSystem

ROWS, WIDTH = 3000, 24  # Three extents, with padding.
KINDS = far.Adam, far.RowWiseAdagrad


@pytest.fixture(params=[None, far.RowWiseAdagrad], ids=["apart", "inline"])
def job(tmp_path, monkeypatch, request):
    """A new tenant's, which has a trained table "model/items"."""
    torch.set_num_threads(1)
    credential = output(FAIRFETCH, "tenant", "add", tmp_path.name).split()[-1]
    monkeypatch.setenv("FAIRFETCH_CREDENTIAL", credential)
    with fairfetch.Job() as job:
        rows = np.ones((ROWS, WIDTH), np.float32)
        train(job.store("model/items", rows, writable=True, optimizer=request.param))
        yield job


def train(table):
    for kind in KINDS:
        module = far.Embedding(table)
        optimizer = kind([module], lr=0.1)
        module(torch.arange(0, ROWS, 7)).square().sum().backward()
        optimizer.step()
    return np.array(table[:])


def states(job):
    return len(list(job.entries(".state/")))


@pytest.mark.parametrize("options", [[], ["--seal"]])
@pytest.mark.parametrize("folder", ["/", "model"])
def test_training_goes_on_from_a_copy(job, tmp_path, folder, options):
    output(FAIRFETCH, "get", folder, tmp_path)
    expected = train(job.table("model/items"))
    output(FAIRFETCH, "put", folder, tmp_path, *options)
    table = job.table("model/items")
    if options:
        (table,) = job.snapshot({"writable": table}, writable=True)
    assert (train(table) == expected).all()
    job.delete("model/items")
    assert states(job) == len(KINDS) * len(options)


def test_a_later_copy_has_no_state_that_was_deleted(job, tmp_path):
    output(FAIRFETCH, "get", "/", tmp_path)
    for state in list(job.entries(".state/")):
        job.delete(state.name)
    for command in "get", "put":
        output(FAIRFETCH, command, "/", tmp_path)
    assert [entry.name for entry in job.entries()] == ["model/items"]


@pytest.mark.parametrize("spoil", [
    lambda folder: (folder / "items").rename(folder / "other"),
    lambda folder: (folder / "items").write_bytes(b"another"),
    lambda folder: (folder / ".fairfetch-states/items").write_bytes(bytes(9)),
])
def test_states_that_fit_no_table_stop_put(job, tmp_path, spoil):
    output(FAIRFETCH, "get", "model", tmp_path)
    spoil(tmp_path)
    assert "or remove it" in attempt(FAIRFETCH, "put", "copy", tmp_path).stderr
    assert not list(job.entries("copy/"))


def test_put_refuses_the_new_states_and_old_rows_that_a_killed_get_leaves(job, tmp_path):
    output(FAIRFETCH, "get", "model", tmp_path)
    old_rows = (tmp_path / "items").read_bytes()
    train(job.table("model/items"))
    output(FAIRFETCH, "get", "model", tmp_path)
    (tmp_path / "items").write_bytes(old_rows)
    assert "get it again" in attempt(FAIRFETCH, "put", "copy", tmp_path).stderr
    assert not list(job.entries("copy/"))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="both would be the same file")
def test_get_copies_a_folder_that_has_a_region_in_the_place_of_a_tables_states(job, tmp_path):
    job.store("model/.fairfetch-states/items", np.ones(3))
    output(FAIRFETCH, "get", "model", tmp_path)


def test_a_table_that_is_put_by_itself_gets_the_states_beside_it(job, tmp_path):
    output(FAIRFETCH, "get", "model", tmp_path)
    output(FAIRFETCH, "put", "copy", tmp_path / "items")
    assert (train(job.table("copy")) == train(job.table("model/items"))).all()
    (tmp_path / "items").write_bytes(b"another")
    assert "or remove it" in attempt(FAIRFETCH, "put", "copy", tmp_path / "items").stderr


def test_training_goes_on_from_fsspecs_copy(job):
    files = FileSystem(job)
    with pytest.raises(OSError, match="transaction"), files.transaction:
        files.copy("model", "refused", recursive=True)
    files.copy("model", "copy", recursive=True)
    (table,) = job.snapshot({"writable": job.table("copy/items")}, writable=True)
    assert (train(table) == train(job.table("model/items"))).all()


def test_no_copy_replaces_the_state_of_a_granted_table(job, tmp_path, monkeypatch):
    guest = output(FAIRFETCH, "tenant", "add", f"{tmp_path.name}-guest").split()[-1]
    monkeypatch.delenv("FAIRFETCH_CREDENTIAL")
    output(FAIRFETCH, "region", "grant", f"{tmp_path.name}/model/items", f"{tmp_path.name}-guest",
           "--write")
    monkeypatch.setenv("FAIRFETCH_CREDENTIAL", guest)
    with fairfetch.Job() as own:
        own.store("own", [1])
        train(table := own.table(f"{tmp_path.name}/model/items"))
        for command in "get", "put":
            output(FAIRFETCH, command, "/", tmp_path)
        name = next(own.entries(".state/")).name
        assert "state" in attempt(FAIRFETCH, "put", name, tmp_path / "own").stderr
        train(table)
