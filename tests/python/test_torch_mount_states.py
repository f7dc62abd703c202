"""Programs that copy, move or remove files on the mount do the same to their optimizers' states."""

import errno
import json
import os
import shutil

import numpy as np
import pytest
from harness import FAIRFETCH, attempt, kill_all, local_cluster, output, wait_for
from mounts import contents, error_of, mounted
from test_torch_folder_copies import KINDS, ROWS, WIDTH, job, states, train

__all__ = ["job"]
STATES = ".fairfetch-states"


@pytest.fixture
def root(job):
    with mounted() as (folder, _):
        yield folder


@pytest.fixture
def trained_on(job):
    """What "model/items" would hold after more training."""
    (copy,) = job.snapshot({"control": job.table("model/items")}, writable=True)
    rows = train(copy)
    job.delete("control")
    return rows


def used_bytes(tenant):
    tenants = json.loads(output(FAIRFETCH, "tenant", "list", "--json"))
    return next(each["used_bytes"] for each in tenants if each["name"] == tenant)


def assert_trains_on(job, name, expected):
    (copy,) = job.snapshot({"resumed": job.table(name)}, writable=True, replace=True)
    assert (train(copy) == expected).all()
    assert not [entry.name for entry in job.entries() if f"{STATES}/items" in entry.name]


def test_the_mount_shows_what_get_writes(root, tmp_path):
    output(FAIRFETCH, "get", "model", tmp_path)
    assert contents(root / "model") == contents(tmp_path)
    assert error_of(open, root / "model" / STATES / "items", "wb") == errno.EACCES
    (entry,) = os.scandir(root / "model" / STATES)
    assert entry.inode() == entry.stat().st_ino


def test_any_range_of_the_file_reads_as_in_a_local_copy(root, tmp_path):
    output(FAIRFETCH, "get", "model", tmp_path)
    local, chance = (tmp_path / STATES / "items").read_bytes(), np.random.default_rng(1)
    with open(root / "model" / STATES / "items", "rb", 0) as file:
        for start in [*chance.integers(len(local), size=40), *range(len(local) - 12, len(local))]:
            length = chance.choice([1, 5000, 1 << 20])
            assert os.pread(file.fileno(), length, start) == local[start:start + length]


@pytest.mark.parametrize("move", [shutil.move, lambda *paths: output("mv", *paths)])
def test_training_goes_on_after_a_move_to_another_filesystem_and_back(
        job, root, tmp_path, trained_on, move):
    move(root / "model", tmp_path / "away")
    assert not list(job.entries())
    move(tmp_path / "away", root / "back")
    assert_trains_on(job, "back/items", trained_on)


def test_training_goes_on_from_a_copy_on_the_mount(job, root, trained_on):
    output("cp", "-r", root / "model", root / "copy")
    assert contents(root / "copy") == contents(root / "model")
    assert_trains_on(job, "copy/items", trained_on)


@pytest.mark.parametrize("is_table_first", [False, True])
@pytest.mark.parametrize("mode", ["wb", "r+b"])
def test_a_later_checkpoint_can_be_copied_over_an_earlier_one(job, root, is_table_first, mode):
    output("cp", "-r", root / "model", root / "copy")
    train(job.table("model/items"))
    for name in sorted(["items", f"{STATES}/items"], reverse=is_table_first):
        path = root / "copy" / name
        with open(path, mode if path.exists() else "wb") as file:
            file.write((root / "model" / name).read_bytes())
    assert contents(root / "copy") == contents(root / "model")
    assert_trains_on(job, "copy/items", train(job.table("model/items")))


@pytest.mark.xfail(strict=True, raises=OSError, reason="its file of states has too long a path")
def test_a_trained_table_with_the_longest_path_can_be_unlinked(root):
    (root / "model/items").rename(root / ("n" * 800))
    (root / ("n" * 800)).unlink()


@pytest.mark.parametrize("is_table_first", [False, True])
def test_files_may_arrive_under_other_names_in_any_order_and_again(
        job, root, tmp_path, trained_on, is_table_first):
    output(FAIRFETCH, "get", "model", tmp_path)
    (root / "copy" / STATES).mkdir(parents=True)
    for name in 2 * sorted(["items", f"{STATES}/items"], reverse=is_table_first):
        part = (root / "copy" / name).with_name(".items.part")  # As rsync does.
        shutil.copyfile(tmp_path / name, part)
        part.rename(root / "copy" / name)
    assert_trains_on(job, "copy/items", trained_on)


def test_a_table_that_is_moved_out_alone_finds_its_states_on_its_return(
        job, root, tmp_path, trained_on):
    output("mv", root / "model/items", tmp_path)
    assert os.listdir(root / "model") == [STATES]
    output("mv", tmp_path / "items", root / "model")
    assert_trains_on(job, "model/items", trained_on)


def test_a_table_keeps_its_states_when_each_entry_of_its_folder_is_moved(job, root, trained_on):
    (root / "best").mkdir()
    for name in os.listdir(root / "model"):
        (root / "model" / name).rename(root / "best" / name)
    assert not os.listdir(root / "model")
    assert_trains_on(job, "best/items", trained_on)


def test_a_new_tables_states_take_the_place_of_those_that_an_unlinked_one_left(job, root, tmp_path):
    (root / "model/items").unlink()
    left = contents(root / "model")
    output(FAIRFETCH, "get", "model", tmp_path)
    assert contents(tmp_path) == left
    train(job.store("model/items", np.full((ROWS, WIDTH), 2, np.float32), writable=True))
    output(FAIRFETCH, "get", "model", tmp_path)
    assert contents(root / "model") == contents(tmp_path)
    assert not left.items() <= contents(tmp_path).items()
    shutil.rmtree(root / "model")
    assert not list(job.entries())


def test_a_table_gets_no_states_that_were_copied_with_other_rows(job, root, tmp_path):
    output(FAIRFETCH, "get", "model", tmp_path / "copy")
    rows = bytearray((tmp_path / "copy/items").read_bytes())
    rows[-1] ^= 1
    (tmp_path / "copy/items").write_bytes(rows)
    output("cp", "-r", tmp_path / "copy", root)
    assert contents(root / "copy") == contents(tmp_path / "copy")
    assert states(job) == len(KINDS)


@pytest.mark.parametrize("remove", [shutil.rmtree, lambda folder: output("rm", "-r", folder)])
def test_a_tenant_with_no_room_left_can_remove_a_trained_tables_folder(job, root, tmp_path, remove):
    output(FAIRFETCH, "tenant", "set", tmp_path.name, "--quota", used_bytes(tmp_path.name))
    remove(root / "model")
    assert not list(job.entries())


def test_a_copy_whose_states_lack_room_gets_them_or_fails(job, root, tmp_path):
    output(FAIRFETCH, "get", "model", tmp_path)
    files = sum(path.stat().st_size + 8192 for path in tmp_path.rglob("items"))
    quota = used_bytes(tmp_path.name) + files
    output(FAIRFETCH, "tenant", "set", tmp_path.name, "--quota", quota)
    assert attempt("cp", "-r", tmp_path, root / "copy").returncode or states(job) == 2 * len(KINDS)


def test_no_file_replaces_the_states_of_a_writable_table(job, root, tmp_path):
    output(FAIRFETCH, "get", "model", tmp_path)
    shutil.copyfile(tmp_path / STATES / "items", root / "stale")
    train(job.table("model/items"))
    before = contents(root)
    assert error_of(os.rename, root / "stale", root / "model" / STATES / "items") == errno.EACCES
    assert contents(root) == before


def test_a_copied_table_and_its_states_keep_their_times(root, tmp_path):
    output(FAIRFETCH, "get", "model", tmp_path / "saved")
    times = {"items": 7, f"{STATES}/items": 8}
    for name, time in times.items():
        os.utime(tmp_path / "saved" / name, (time, time))
    output("cp", "-a", tmp_path / "saved", root / "copy")
    assert {name: (root / "copy" / name).stat().st_mtime for name in times} == times


@pytest.mark.timed
def test_a_file_of_states_goes_only_once_its_states_are_on_disk(job, tmp_path, monkeypatch):
    output(FAIRFETCH, "get", "model", tmp_path)
    monkeypatch.delenv("FAIRFETCH_CREDENTIAL")
    name = f"{STATES}/items"
    with local_cluster(), mounted() as (root, _):
        shutil.copytree(tmp_path, root / "copy")
        output(FAIRFETCH, "sync")
        for _ in range(3):
            shutil.copyfile(tmp_path / name, root / "copy" / name)
            kill_all("server")
            wait_for(lambda: attempt(FAIRFETCH, "cluster", "up").returncode == 0)
            assert contents(root / "copy") == contents(tmp_path)
