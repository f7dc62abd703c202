"""fairfetch checkpoint and restore."""

import contextlib
import json
import os
import re
import signal
import subprocess
import threading
import time
import urllib.request
from pathlib import Path

import fairfetch
import numpy as np
import pytest
from fairfetch._tables.row_steps import Method, Step, Terms, take
from harness import FAIRFETCH, attempt, local_cluster, output, pause, wait_for
from mounts import mounted
from test_disks import lose_every_server
from test_restores import half_way, interrupt, stop_a_restore_half_way

pytestmark = pytest.mark.timed
SHAPE = 20_000, 16
WRITES = {
    "set": lambda table, row: table.__setitem__(row, 6),
    "add": lambda table, row: table.add([row], np.ones((1, SHAPE[1]))),
    "step": lambda table, row: take(
        [Step(table, np.array([row]), np.ones((1, SHAPE[1])), Terms(Method.SGD, 1))]
    ),
}


@pytest.fixture
def job():
    with local_cluster(servers=3), fairfetch.Job(timeout_ms=60_000) as attached:
        yield attached


def store(job, *names):
    return [job.store(name, np.ones(SHAPE, "i8"), writable=True) for name in names]


def fill(job, tables, value):
    job.scatter([(each, slice(None), value) for each in tables])


def values_in(tables):
    return np.unique([each[:] for each in tables]).tolist()


def names_in(job, folder):
    return [each.name.removeprefix(folder) for each in job.entries(folder)]


def checkpoint_ages():
    config = Path(os.environ["FAIRFETCH_DIR"], "cluster.toml").read_text()
    address = re.search(r'(?s)\[\[controller]].*?admin = "(.*?)"', config)[1]
    headers = {"Authorization": "Bearer " + output(FAIRFETCH, "metrics-token").strip()}
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(urllib.request.Request(f"http://{address}/metrics", headers=headers)) as page:
        ages = re.findall(r'checkpoint_age_seconds\{.*folder="(.*?)".*} (.*)', page.read().decode())
    return {folder: float(age) for folder, age in ages}


@contextlib.contextmanager
def checkpointing(*arguments):
    command = [FAIRFETCH, "checkpoint", *map(str, arguments)]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            yield process
        finally:
            process.terminate()


def test_the_latest_is_restored_and_only_so_many_are_kept(job):
    tables = store(job, "users", "model/items", "model/bias")
    job.store("run/2024/notes", np.arange(5))
    for value in range(4):
        fill(job, tables, value)
        output(FAIRFETCH, "checkpoint", "run", "users", "model/", "--keep", 3 if value < 3 else 1)
        assert len(names_in(job, "run/checkpoint-")) == 4 * (value + 1 if value < 3 else 1)
    assert names_in(job, "run/") == ["2024/notes"] + [
        f"checkpoint-000004/{name}" for name in (".whole-3", "model/bias", "model/items", "users")
    ]
    fill(job, tables, 9)
    job.delete("users")
    assert "checkpoint-000004" in output(FAIRFETCH, "restore", "run/")
    assert values_in([job.table("users"), *tables[1:]]) == [3]


def test_one_that_is_not_whole_does_not_count(job):
    tables = store(job, "a", "b")
    for value in 2, 3:
        fill(job, tables, value)
        output(FAIRFETCH, "checkpoint", "run", "a", "b")
    job.delete("run/checkpoint-000002/b")
    job.create("run/checkpoint-000003/.begun", 0)  # As a command that was killed leaves it.
    job.snapshot({f"run/checkpoint-000003/{name}": each for name, each in zip("ab", tables)})
    output(FAIRFETCH, "restore", "run")
    assert values_in(tables) == [2]
    output(FAIRFETCH, "checkpoint", "run", "a", "b")
    assert {name[:6] for name in names_in(job, "run/checkpoint-")} == {"000001", "000004"}


def test_folders_that_only_look_like_checkpoints_are_left_alone(job):
    tables = store(job, "a")
    others = [f"checkpoint-{number}/model" for number in ("000002", 2**64 - 1, 500)]
    for name in others:
        job.store(f"run/{name}", np.arange(5))
    for value in range(3):
        fill(job, tables, value)
        output(FAIRFETCH, "checkpoint", "run", "a", "--keep", 1)
    own = ["checkpoint-000004/.whole-1", "checkpoint-000004/a"]
    assert names_in(job, "run/") == sorted(others + own)


def test_a_file_that_is_added_to_a_checkpoint_is_kept_and_brings_no_older_one_back(job):
    tables = store(job, "a")
    for value in 2, 3:
        fill(job, tables, value)
        output(FAIRFETCH, "checkpoint", "run", "a")
    job.store("run/checkpoint-000002/dense", np.arange(5))
    fill(job, tables, 4)
    output(FAIRFETCH, "restore", "run")
    assert values_in(tables) == [3] and not names_in(job, "dense")
    output(FAIRFETCH, "checkpoint", "run", "a", "--keep", 1)
    assert {name[:6] for name in names_in(job, "run/checkpoint-")} == {"000002", "000003"}
    assert len(job.table("run/checkpoint-000002/dense")) == 5


def test_none_is_taken_until_a_restore_that_stopped_has_been_repeated(job):
    tables = store(job, "model/a", "model/b")
    checkpoint = "checkpoint", "run", "model", "--keep", 1
    output(FAIRFETCH, *checkpoint)
    stop_a_restore_half_way(job, "model/a")
    job.delete("model/b")
    assert "a restore has not ended" in attempt(FAIRFETCH, *checkpoint).stderr
    output(FAIRFETCH, "restore", "run")
    assert values_in([tables[0], job.table("model/b")]) == [1]
    output(FAIRFETCH, *checkpoint)


def test_a_table_that_cannot_be_made_leaves_the_others_as_they_are(job):
    tables = store(job, "a", "b")
    output(FAIRFETCH, "checkpoint", "run", "a", "b")
    fill(job, tables, 2)
    job.delete("b")
    job.store("b/in the way", np.arange(5))
    assert "is a folder" in attempt(FAIRFETCH, "restore", "run").stderr
    assert values_in(tables[:1]) == [2]
    output(FAIRFETCH, "checkpoint", "other", "a")


def test_a_restore_that_is_refused_holds_no_checkpoint_up(job):
    store(job, "a")
    output(FAIRFETCH, "checkpoint", "run", "a")
    job.delete("a")
    job.empty("a", SHAPE, "f4")
    assert "different types" in attempt(FAIRFETCH, "restore", "run").stderr
    output(FAIRFETCH, "checkpoint", "run", "a")


def test_none_is_taken_after_a_programs_restore_has_stopped(job):
    tables = store(job, "a", "b")
    output(FAIRFETCH, "checkpoint", "run", "a", "b")
    saved = job.table("run/checkpoint-000001/a")
    fill(job, tables, 2)
    (later,) = job.snapshot({"later": tables[1]}, writable=True)
    with half_way(lambda: tables[0][-1, 0] == 1, interrupt), pytest.raises(KeyboardInterrupt):
        job.restore({tables[0]: saved, tables[1]: later})
    attempt(FAIRFETCH, "checkpoint", "run", "a", "b")
    output(FAIRFETCH, "restore", "run")
    assert len(values_in(tables)) == 1


@pytest.mark.parametrize("restorer", ["owner", "guest"])
def test_a_stopped_restore_holds_off_the_checkpoints_of_every_tenant(job, restorer):
    store(job, "a", "untouched")
    credential = output(FAIRFETCH, "tenant", "add", "guest").split()[-1]
    output(FAIRFETCH, "region", "grant", "default/a", "guest", "--write")
    checkpoint = FAIRFETCH, "checkpoint", "run", "default/a"
    environments = os.environ, os.environ | {"FAIRFETCH_CREDENTIAL": credential}
    with fairfetch.Job(credential=credential, node=1, timeout_ms=60_000) as guest:
        caller = job if restorer == "owner" else guest
        saved = stop_a_restore_half_way(caller, "default/a")
        for environment in environments:
            assert "a restore has not ended" in attempt(*checkpoint, env=environment).stderr
        output(FAIRFETCH, "checkpoint", "other", "untouched")
        caller.restore({"default/a": saved})
    for environment in environments:
        output(*checkpoint, env=environment)


def test_a_stopped_restore_holds_checkpoints_off_under_any_name_until_it_is_given_up(job):
    store(job, "a")
    stop_a_restore_half_way(job, "a")
    job.rename("a", "b")
    output(FAIRFETCH, "cluster", "down")
    output(FAIRFETCH, "cluster", "up")
    assert "a restore has not ended" in attempt(FAIRFETCH, "checkpoint", "run", "b").stderr
    assert not names_in(job, "run/")
    output(FAIRFETCH, "checkpoint", "run", "b", "--force")
    output(FAIRFETCH, "checkpoint", "run", "b")


def test_the_mount_does_not_show_a_restores_mark_as_the_tables_time(job):
    store(job, "a")
    began = time.time()
    stop_a_restore_half_way(job, "a")
    with mounted(1) as (folder, _):
        assert (folder / "a").stat().st_mtime >= began


def test_no_older_one_goes_while_a_disk_fails(job):
    tables = store(job, "a")
    output(FAIRFETCH, "checkpoint", "run", "a", "--keep", 1)
    before = names_in(job, "run/")
    fill(job, tables, 2)
    folders = list(Path(os.environ["FAIRFETCH_DIR"]).glob("server-*.sealed"))
    for each in folders:
        each.rename(each.with_suffix(".away"))
        each.touch()
    failed = attempt(FAIRFETCH, "checkpoint", "run", "a", "--keep", 1)
    assert failed.returncode == 1 and "has not reached the disks" in failed.stderr
    assert names_in(job, "run/") == before
    output(FAIRFETCH, "restore", "run")
    assert values_in(tables) == [1]


def test_mistakes_are_named(job):
    store(job, "a")
    job.store("sealed", np.arange(5))
    for arguments, status, words in [
        (["restore", "run"], 1, "no whole checkpoint"),
        (["checkpoint", "run", "a", "b"], 1, "'b'"),
        (["checkpoint", "run", "b", "--every", 1], 1, "'b'"),
        (["checkpoint", "run", "sealed"], 1, "is sealed"),
        (["checkpoint", "/", "a"], 1, "a folder"),
        (["checkpoint", "run", "a", "--keep", 0], 2, "--keep"),
        (["checkpoint", "run", "a", "--every", "nan"], 2, "--every"),
    ]:
        result = attempt(FAIRFETCH, *arguments)
        assert result.returncode == status and words in result.stderr, result.stderr
    assert not names_in(job, "run/")


def test_a_metric_gives_the_age_of_the_latest(job):
    store(job, "a")
    output(FAIRFETCH, "checkpoint", "old", "a")
    between = time.time()
    output(FAIRFETCH, "checkpoint", "runs/new", "a")
    least = time.time() - between
    ages = checkpoint_ages()
    assert ages["old"] >= least and 0 <= ages["runs/new"] <= time.time() - between
    job.rename_folder("runs", "moved")
    job.delete_many([each.name for each in job.entries("old/")])
    assert list(checkpoint_ages()) == ["moved/new"]


def test_a_power_cut_in_training_loses_only_what_came_after_the_last(job):
    tables, steps, stop = store(job, "a", "b"), [1], threading.Event()

    def train():
        with contextlib.suppress(fairfetch.Error):
            while not stop.is_set():
                job.add([(each, slice(None), 1) for each in tables])
                steps.append(steps[-1] + 1)

    (trainer := threading.Thread(target=train)).start()
    with checkpointing("run", "a", "b", "--every", 0.2, "--keep", 1) as process:
        wait_for(lambda: len(steps) > 3)
        least = steps[-1]
        begun = {name[:6] for name in names_in(job, "run/checkpoint-")} | {"000000"}
        while int(re.search(r"-(\d+)/", process.stdout.readline())[1]) < int(max(begun)) + 2:
            pass
        lose_every_server()
        stop.set()
        trainer.join()
        output(FAIRFETCH, "restore", "run", "--node", 1)
        (value,) = values_in(tables)
        assert least <= value <= steps[-1] + 1
        fill(job, tables, -1)

        def has_gone_on():
            with contextlib.suppress(fairfetch.Error):
                names = [each.name for each in job.entries("run/") if each.name.endswith("/a")]
                return -1 in [job.table(name)[0, 0] for name in names]

        wait_for(has_gone_on)
    assert process.returncode == 0


def test_a_restore_from_a_snapshot_that_is_lost_in_part_says_so_and_can_be_repeated(job):
    tables = store(job, "a", "b")
    saved = job.snapshot({"saved/a": tables[0], "saved/b": tables[1]})
    job.sync()
    (unsaved,) = job.snapshot({"unsaved": tables[1]}, writable=True)
    lose_every_server()
    unsaved.region.write(0, saved[1].region.read(0))
    with pytest.raises(fairfetch.Error, match="^(?!.*half-way).*lost"):
        job.restore({tables[0]: saved[0], tables[1]: unsaved})
    blocks = [*range(0, unsaved.region.blocks, 32), unsaved.region.blocks - 1]
    unsaved.region.write(blocks, saved[1].region.read(blocks))  # Now no extent seems lost.
    with pytest.raises(fairfetch.Error, match="half-way.*lost"):
        job.restore({tables[0]: saved[0], tables[1]: unsaved})
    job.restore({"a": saved[0], "b": saved[1]})
    assert values_in(tables) == [1]


def test_tables_that_grow_together_have_their_saved_length_after_a_power_cut(job):
    tables = job.empty("features", (0, 64), "f4"), job.empty("labels", (0,), "i8")

    def append(count):
        return [each.append(np.ones((count, *each.shape[1:]), each.dtype)) for each in tables]

    append(1000)
    output(FAIRFETCH, "checkpoint", "run", "features", "labels")
    lose_every_server()
    output(FAIRFETCH, "restore", "run")
    assert append(1) == [range(1000, 1001)] * 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the header has the length")
def test_no_id_is_given_out_again_after_a_power_cut(job):
    (table,) = store(job, "a")
    output(FAIRFETCH, "checkpoint", "run", "a")
    (row,) = table.append(np.ones((1, SHAPE[1])))
    lose_every_server()
    output(FAIRFETCH, "restore", "run")
    assert not table[row].any()
    assert job.table("a").append(np.zeros((1, SHAPE[1]))).start > row


@pytest.mark.xfail(strict=True, raises=fairfetch.Error, reason="only the header has the rows' type")
def test_a_reader_keeps_a_table_that_was_stored_again_through_a_power_cut(job):
    store(job, "a")
    output(FAIRFETCH, "checkpoint", "run", "a")
    table = job.store("a", np.zeros(SHAPE, "i8"), writable=True, replace=True)
    output(FAIRFETCH, "restore", "run")
    lose_every_server()
    output(FAIRFETCH, "restore", "run")
    assert values_in([table]) == [1]


def require_no_write_beyond_the_end(job, table, row, write):
    with pytest.raises(IndexError, match=f"only {row} rows"):
        write(table, row)
    assert len(job.table("a")) == len(table) == row and values_in([table]) == [1]


@pytest.mark.parametrize("writes_while_lost", [False, True])
def test_a_handle_that_knew_a_lost_table_longer_loses_no_write(job, writes_while_lost):
    (table,) = store(job, "a")
    output(FAIRFETCH, "checkpoint", "run", "a")
    (row,) = table.append(np.ones((1, SHAPE[1])))
    table[row] = 6
    lose_every_server()
    if writes_while_lost:
        table[:table.region.block_bytes // (SHAPE[1] * table.dtype.itemsize)] = 6  # One block.
    output(FAIRFETCH, "restore", "run")
    require_no_write_beyond_the_end(job, table, row, WRITES["set"])


def pages_with(block, pid, memory):
    anonymous = re.findall(r"(?m)^(\w+)-(\w+) rw-p 0+ 00:00", Path(f"/proc/{pid}/maps").read_text())
    for begin, end in anonymous:
        for page in range(int(begin, 16), int(end, 16), len(block)):
            with contextlib.suppress(OSError):  # It has been unmapped.
                if os.pread(memory, len(block), page) == block:
                    yield page


def damage_every_copy(block):
    """Flips a bit in the servers' memory, while none of them can repair another's copy."""
    processes = json.loads(output(FAIRFETCH, "status", "--json"))["processes"]
    servers = [each["pid"] for each in processes if each["role"] == "server"]
    with contextlib.ExitStack() as stack:
        try:
            files = [stack.enter_context(open(f"/proc/{pid}/mem", "r+b")) for pid in servers]
        except PermissionError:
            pytest.skip("it needs the right to debug the servers")
        memories = {pid: file.fileno() for pid, file in zip(servers, files)}
        places = [(each[1], page) for each in memories.items() for page in pages_with(block, *each)]
        for pid in servers:
            stack.callback(os.kill, pid, signal.SIGCONT)
            pause(pid)
        for memory, page in places:
            os.pwrite(memory, bytes([block[0] ^ 1]), page)


@pytest.mark.parametrize("write", WRITES)
def test_a_handle_that_knew_a_damaged_table_longer_loses_no_write(write):
    with local_cluster("--capacity", "256M"), fairfetch.Job(timeout_ms=60_000) as job:
        table = job.store("a", np.ones(SHAPE), writable=True)
        output(FAIRFETCH, "checkpoint", "run", "a")
        (row,) = table.append(np.ones((1, SHAPE[1])))
        WRITES[write](table, row)
        damage_every_copy(bytes(table.region.read(0)))
        with fairfetch.Job(node=1, timeout_ms=60_000) as other:
            with pytest.raises(fairfetch.Error) as damage:
                other.table("a")
        assert damage.value.status == fairfetch.Status.CORRUPT
        WRITES[write](table, 0)
        output(FAIRFETCH, "restore", "run", "--node", 1)
        require_no_write_beyond_the_end(job, table, row, WRITES[write])
