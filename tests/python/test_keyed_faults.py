import contextlib
import os
import shutil
import signal
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest
from harness import (
    FAIRFETCH, attempt, first, has_a_block_waiting, local_cluster, output, pause, wait_for,
)
from numpy.testing import assert_array_equal
from test_disks import lose_every_server
from test_keyed import FORK, random_ids
from test_restored_tables import sockets
from test_restores import half_way, interrupt

import fairfetch

pytestmark = pytest.mark.timed


def test_new_keys_outlast_a_server_and_writers_that_die_or_stop():
    """All writers add 1 to their own column of the same new ids, and record what came of it."""
    begun, stored = 1, 2
    batches = random_ids(100 << 12).reshape(-1, 100)
    record = np.frombuffer(FORK.RawArray("b", 4 * len(batches)), np.int8).reshape(-1, 4)
    limit = FORK.RawValue("i", 0)  # So that fast writers never run out of batches.

    def write(column):
        table = fairfetch.Job(node=column % 2, timeout_ms=120_000).table("t")
        for at, (outcome, ids) in enumerate(zip(record, batches)):
            wait_for(lambda: at < limit.value)
            outcome[column] = begun
            try:
                table.add(ids, np.eye(4)[column])
                outcome[column] = stored
            except fairfetch.Error:
                pass

    def await_progress(columns):
        goal = np.count_nonzero(record.any(1)) + 5
        limit.value = goal + 1000
        wait_for(lambda: (record[goal:, columns] == stored).any(0).all())

    def check(table, before):
        end = np.count_nonzero(record.any(1))
        rows = table[batches[:end]]
        assert (rows >= (before[:end, None] == stored)).all(), "an add is lost"
        assert (rows <= (record[:end, None] != 0)).all(), "a row has another's add"
        assert len(table) == table.contains(batches[:end]).sum()

    with local_cluster(slowdown=2, servers=3), fairfetch.Job(timeout_ms=120_000) as job:
        table = job.keyed_table("t", 4, scale=0)
        writers = [FORK.Process(target=write, args=[column]) for column in range(4)]
        try:
            for each in writers:
                each.start()
            await_progress([0, 1, 2, 3])
            at_snapshot = record.copy()
            (saved,) = job.snapshot({"saved": table})
            writers[2].kill()
            os.kill(writers[3].pid, signal.SIGSTOP)
            os.kill(first("server"), signal.SIGKILL)
            await_progress([0, 1])
            os.kill(writers[3].pid, signal.SIGCONT)
            await_progress([3])
        finally:
            for each in writers:
                each.kill()
                each.join()
        check(saved, at_snapshot)
        table.add(batches[record.any(1)], 0)  # A dead writer's last swap may still be on its way.
        check(table, record)


def test_writers_that_are_killed_as_they_insert_leave_nothing_wrong():
    """Each does nothing but insert, and the next meets the same ids."""
    batches, random = random_ids(1 << 21).reshape(-1, 512), np.random.default_rng(0)
    done = FORK.RawValue("i", 0)

    def write():
        while done.value < len(batches):
            ids = batches[done.value]
            table[ids] = ids.view(np.uint16).reshape(-1, 4)
            done.value += 1

    with fairfetch.Job(timeout_ms=120_000) as job:
        table, blank = job.keyed_table("killed", 4), job.keyed_table("blank", 4)
        for _ in range(25):
            goal, writer = done.value + 1, FORK.Process(target=write)
            writer.start()
            wait_for(lambda: done.value >= min(goal, len(batches)))
            writer.join(random.uniform(0, 0.005))
            writer.kill()
            writer.join()
        ids, unsure = batches[:done.value].ravel(), batches[done.value:][:1].ravel()
        table.add(unsure, 0)
        fresh = job.table("killed")
        assert_array_equal(fresh[ids], ids.view(np.uint16).reshape(-1, 4))
        rows = fresh[unsure]
        is_written = (rows == unsure.view(np.uint16).reshape(-1, 4)).all(1)
        assert_array_equal(rows[~is_written], blank[unsure[~is_written]])
        assert_array_equal(fresh.keys(), np.sort(np.concatenate([ids, unsure])))


def test_inserts_and_reads_go_on_through_crashes_of_their_agent():
    """An add that fails may have taken effect only if it says so."""
    batches, outcomes, done = random_ids(1 << 20).reshape(-1, 64), [], FORK.Event()
    limit, start = FORK.RawValue("i", 0), (FAIRFETCH, "cluster", "start", "agent", 0)

    def write(table):
        for at, ids in enumerate(batches):
            wait_for(lambda: at < limit.value or done.is_set())
            if done.is_set():
                return
            try:
                table.add(ids, ids[:, None] % 1000 + 1)
            except fairfetch.Error as error:
                outcomes.append(error.status.name)
            else:
                outcomes.append("OK")
                assert_array_equal(table.take_async(ids).result()[:, 0], ids % 1000 + 1)

    with local_cluster(slowdown=4), fairfetch.Job(timeout_ms=120_000) as job:
        writer = ThreadPoolExecutor(1).submit(write, job.keyed_table("t", 1, scale=0))
        try:
            for crash in range(6):
                goal = len(outcomes) + 20
                limit.value = goal + 2000
                wait_for(lambda: len(outcomes) >= goal or writer.done())
                if crash != 5:
                    os.kill(first("agent"), signal.SIGKILL)
                    wait_for(lambda: not attempt(*start).returncode)
        finally:
            done.set()
        writer.result()
        table, ids = job.table("t"), batches[:len(outcomes)]
        rows, said = table[ids][..., 0], np.array(outcomes)[:, None]
        assert set(outcomes) <= {"OK", "WRITE_UNKNOWN", "TIMEOUT"}
        assert ((rows == ids % 1000 + 1) & (said != "TIMEOUT") | (rows == 0) & (said != "OK")).all()
        assert len(table) == table.contains(ids).sum()


def test_handles_that_outlast_a_restore_from_a_backup_use_no_row_of_another_id(tmp_path):
    kept, undone, later = random_ids(9000).reshape(3, -1)
    with local_cluster(slowdown=4):
        live, backup = Path(os.environ["FAIRFETCH_DIR"]), tmp_path / "backup"
        with fairfetch.Job() as job:
            table = job.keyed_table("t", 16, scale=0)
            table.region.grow(2 << 20)  # A handle that has seen a later growth is refused.
            table[kept] = 1
        output(FAIRFETCH, "cluster", "down")
        shutil.copytree(live, backup, ignore=sockets)
        output(FAIRFETCH, "cluster", "up")
        with fairfetch.Job(timeout_ms=60_000) as job:
            reader, writer = job.table("t"), job.table("t")
            writer[undone] = 2
            assert (reader[undone] == 2).all()
            output(FAIRFETCH, "cluster", "down")
            shutil.rmtree(live)
            shutil.copytree(backup, live)
            output(FAIRFETCH, "cluster", "up")
            with fairfetch.Job(node=1, timeout_ms=60_000) as other:
                other.table("t")[later[:1000]] = 3
            assert not reader[undone].any()
            writer.add(undone, 4)
            writer[later[1000:]] = 3
            for table in reader, job.table("t"):
                for ids, value in (kept, 1), (later, 3), (undone, 4):
                    assert (table[ids] == value).all()
                assert len(table) == 9000


def test_a_step_that_a_restore_from_a_backup_divides_writes_no_more(tmp_path):
    with local_cluster(slowdown=4):
        live, backup = Path(os.environ["FAIRFETCH_DIR"]), tmp_path / "backup"
        with fairfetch.Job() as job:
            job.store("t", np.zeros((4, 8), "f4"), writable=True)
        output(FAIRFETCH, "cluster", "down")
        shutil.copytree(live, backup, ignore=sockets)
        output(FAIRFETCH, "cluster", "up")
        with fairfetch.Job(timeout_ms=60_000) as job:
            table = job.table("t")
            with pytest.raises(fairfetch.Error, match="restored from a backup"), job.step():
                table[np.array([0])] = 1
                output(FAIRFETCH, "cluster", "down")
                shutil.rmtree(live)
                shutil.copytree(backup, live)
                output(FAIRFETCH, "cluster", "up")
                table[np.array([1])] = 1
            assert not table[:].any()
            table[np.array([2])] = 1


@pytest.mark.parametrize("way", ["command", "name", "handle"])
def test_a_checkpoint_brings_a_table_back_after_a_power_cut(way):
    kept, later, last = random_ids(60_000).reshape(3, -1)
    with local_cluster(servers=3), fairfetch.Job(timeout_ms=60_000) as job:
        other = fairfetch.Job(node=1, timeout_ms=60_000)
        table, served = job.keyed_table("t", 16), other.table("t")
        table[kept], initial = 1, table[later]
        output(FAIRFETCH, "checkpoint", "run", "t")
        table[later] = 2
        assert (served[later] == 2).all()  # It remembers their rows.
        lose_every_server()
        saved = job.table("run/checkpoint-000001/t")
        if way == "command":
            output(FAIRFETCH, "restore", "run")
        else:
            job.restore({"t" if way == "name" else table: saved})
        assert len(table) == len(kept)
        job.table("t")[last] = 1
        for each in served, table:
            assert_array_equal(each[later], initial)
            assert (each[kept] == 1).all() and (each[last] == 1).all()
        table[later] = 0
        table.add(later, 1)
        assert (table[table.keys()] == 1).all()


def test_nothing_is_read_from_an_index_that_is_half_back():
    ids = random_ids(20_000)
    with local_cluster(servers=3), fairfetch.Job(timeout_ms=60_000) as job:
        table = job.keyed_table("t", 16)
        table[ids] = 1
        (saved,) = job.snapshot({"saved": table})
        job.sync()
        lose_every_server()

        def has_rows():
            with contextlib.suppress(fairfetch.Error):
                return table.region.read(range(saved.region.blocks)) is not None

        with half_way(has_rows, interrupt), pytest.raises(KeyboardInterrupt):
            job.restore({table: saved})
        with pytest.raises(fairfetch.Error, match="its restore has not ended"):
            table[ids]
        job.restore({table: saved})
        assert (table[ids] == 1).all()


def test_a_restore_through_the_node_outlasts_its_agent():
    ids = random_ids(200_000)
    with local_cluster(), fairfetch.Job(timeout_ms=60_000) as job:
        table = job.keyed_table("t", 16)
        table[ids] = 1
        (saved,) = job.snapshot({"saved": table})
        table[ids] = 2
        watched = fairfetch.Job(node=1, timeout_ms=60_000).table("t")

        def crash_during_a_write():
            """The write can't end while a server is stopped."""
            def crash():
                wait_for(lambda: has_a_block_waiting(server))
                os.kill(first("agent"), signal.SIGKILL)
                os.kill(server, signal.SIGCONT)
                attempt(FAIRFETCH, "cluster", "stop", "agent", 0)  # Waits until it has ended.
                output(FAIRFETCH, "cluster", "start", "agent", 0)

            pause(server)
            crashes.append(thread.submit(crash))

        server, crashes = first("server"), []
        with ThreadPoolExecutor(1) as thread:
            with half_way(lambda: (watched[ids[::100]] == 1).any(), crash_during_a_write):
                job.restore({table: saved})
        crashes[0].result()
        assert (watched[ids] == 1).all()
