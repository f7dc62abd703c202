import copy
import multiprocessing
import os
import pickle
import signal
import subprocess

import numpy as np
import pytest
from harness import FAIRFETCH, first, local_cluster, output, wait_for
from numpy.testing import assert_array_equal

import fairfetch

FORK = multiprocessing.get_context("fork")
ODD_IDS = [0, 1, -2, 2**32, 2**63 - 1, -2**63, 2**64 - 1]


@pytest.fixture
def job():
    with fairfetch.Job() as job:
        yield job
        job.delete_many([each.name for each in job.regions()])


@pytest.fixture
def elsewhere():
    with fairfetch.Job(node=1) as job:
        yield job


def random_ids(count, seed=0):
    return np.random.default_rng(seed).integers(-2**63, 2**63, count)


def test_any_id_has_a_row_of_its_own(job, elsewhere):
    table, served = job.keyed_table("t", 5), elsewhere.keyed_table("t", 5)
    initial = served[ODD_IDS]
    assert len(np.unique(initial)) == initial.size and abs(initial).max() <= 0.01
    assert len(table) == 0 and 0 not in table and table.keys().size == 0

    table.add(ODD_IDS + [0], 1)
    expected = initial + 1
    expected[0] += 1
    assert_array_equal(served[ODD_IDS], expected)
    table[2**64 - 1] = 7
    assert_array_equal(served[np.array([[-1]], np.int32)], np.full((1, 1, 5), 7))
    assert_array_equal(served[np.uint64(2**63)], expected[5])
    assert list(served) == sorted(ODD_IDS[:-1] + [-1]) and len(served) == len(ODD_IDS)
    assert served.contains([1, 2]).tolist() == [True, False]


def test_initial_values_depend_on_the_id_and_the_seed_alone(job):
    a, b, c = (job.keyed_table(f"t{at}", 8, seed=at // 2, scale=2) for at in range(3))
    ids = np.arange(1000)
    b.add(ids[::-1], 0)
    assert_array_equal(a[ids], b[ids])
    assert a[1][:2] == pytest.approx([-1.001007, 1.489573], abs=2e-6)  # In every release.
    assert abs(np.corrcoef(a[ids].ravel(), c[ids].ravel())[0, 1]) < 0.05
    assert abs(a[ids].mean()) < 0.05 and 1.99 < abs(a[ids]).max() <= 2


@pytest.mark.parametrize("dim", [1, 16, 100, 513, 1024])
def test_many_rows_take_little_more_than_their_bytes(job, elsewhere, dim):
    ids = random_ids(30_000 if dim <= 100 else 1000)
    rows = np.random.default_rng(1).random((len(ids), dim), np.float32)
    job.keyed_table("t", dim)[ids] = rows
    served = elsewhere.table("t")
    assert_array_equal(served[ids], rows)
    assert_array_equal(served.keys(), np.sort(ids))
    assert served.region.size_bytes <= max(1.5 * rows.nbytes, 32 * len(ids))


def test_calls_on_many_tables_take_it(job):
    keyed, dense = job.keyed_table("k", 2, scale=0), job.empty("d", (4, 2), np.float32)
    job.scatter([(keyed, [-5], 1), (dense, [-1], 2)])
    job.add([(keyed, [-5, 2**63], 1), (dense, [3], 1), (keyed, [2**63], 4)])
    keyed.hint([-5, 9])
    for ids, expected in ([-5, 2**63], [2, 5]), ([9, -5], [0, 2]):
        lookups = [(dense, [3]), (keyed, ids)]
        for found in job.gather(lookups), job.gather_async(lookups).result():
            assert [each[:, 0].tolist() for each in found] == [[3], expected]
        assert keyed.take(ids, out=np.ones((2, 2), np.float32))[:, 1].tolist() == expected
    assert len(keyed) == 2


def test_columns_are_chosen_as_in_any_table(job):
    table, ids, rows = job.keyed_table("t", 3), [2**64 - 2, -7], np.arange(6).reshape(2, 3)
    table[ids, :] = rows
    assert_array_equal(table[ids, :], rows)
    assert_array_equal(table[ids, 1:], rows[:, 1:])
    assert_array_equal(np.take(table, ids, axis=0), rows)
    assert table[-7, 2] == 5 and table[ids, [0, 1]].tolist() == [0, 4]


def test_get_and_put_give_the_table_back(job, tmp_path):
    table, ids, file = job.keyed_table("t", 25), random_ids(600), tmp_path / "t"
    table.add(ids[:300], 1)
    output(FAIRFETCH, "get", "t", file)
    output(FAIRFETCH, "put", "again", file)
    output(FAIRFETCH, "put", "sealed", file, "--seal")
    with pytest.raises(ValueError, match="without --seal"):
        job.snapshot({"t": job.table("sealed")}, writable=True, replace=True)
    assert_array_equal(job.table("sealed")[ids], table[ids])
    job.table("again").add(ids, 1)
    assert_array_equal(job.table("again")[ids], table[ids] + 1)


def test_get_fails_if_the_index_changes_under_it(job):
    table = job.keyed_table("t", 1024)
    table[np.arange(600)] = 1  # More than a pipe holds.
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
    with subprocess.Popen([FAIRFETCH, "get", "t", "-"], **pipes) as get:
        get.stdout.read(1)
        table[-1] = 1
        assert b"get a snapshot" in get.communicate()[1] and get.returncode != 0


def test_mistakes_are_refused_and_make_nothing(job):
    table = job.keyed_table("t", 4, seed=3)
    job.empty("dense", (2, 4), np.float32)
    for error, words, call in [
        (ValueError, "has the dim 4, not 5", lambda: job.keyed_table("t", 5)),
        (ValueError, "has the seed 3, not 0", lambda: job.keyed_table("t", 4, seed=0)),
        (ValueError, "from 1 to 1024", lambda: job.keyed_table("u", 0)),
        (ValueError, "finite", lambda: job.keyed_table("u", 1, scale=np.nan)),
        (ValueError, "keyed_table", lambda: job.table("t", np.float32)),
        (fairfetch.Error, "not a keyed table", lambda: job.keyed_table("dense", 4)),
        (fairfetch.Error, "'u'", lambda: job.keyed_table("u")),
        (IndexError, "64 bits", lambda: table.add([1, 2**64], 1)),
        (TypeError, "integer", lambda: table.add([1.5], 1)),
        (TypeError, "integers", lambda: table[np.ones(2, bool)]),
        (TypeError, "keys", lambda: table[:]),
        (TypeError, "no order", lambda: table.append(np.ones((1, 4)))),
        (TypeError, "no order", lambda: reversed(table)),
        (TypeError, "no order", lambda: np.take(table, [1])),
        (TypeError, "keys", lambda: table[:, 0]),
        (TypeError, "by row alone", lambda: table.add(([1], 0), 1)),
        (ValueError, "broadcast", lambda: table.add([1], np.ones(3))),
    ]:
        with pytest.raises(error, match=words):
            call()
    assert len(table) == 0 and len(job.regions()) == 2


def test_copies_snapshots_and_deletion(job, elsewhere):
    table, ids = job.keyed_table("t", 25, seed=9), random_ids(3000)
    table.add(ids[:1000], 1)
    expected = table[ids]
    (saved,), private = job.snapshot({"saved": table}), copy.deepcopy(table)
    pickle.loads(pickle.dumps(table))[ids[:2000]] = 5
    assert len(table) == 2000
    with pytest.raises(fairfetch.Error, match="sealed"):
        saved[ids[-1]] = 1

    (restored,) = job.snapshot({"t": saved}, writable=True, replace=True)
    for each in saved, private, restored, elsewhere.keyed_table("saved"), elsewhere.table("t"):
        assert_array_equal(each[ids], expected)
        assert len(each) == 1000
    restored.add(ids, 1)
    assert_array_equal(elsewhere.table("t")[ids], expected + 1)

    job.delete("t")
    for call in lambda: restored[ids], lambda: len(restored), lambda: ids[0] in restored:
        with pytest.raises(fairfetch.Error) as raised:
            call()
        assert raised.value.status == fairfetch.Status.NOT_FOUND
    assert len(job.keyed_table("t", 3)) == 0


def test_forked_workers_and_nodes_that_meet_the_same_ids_share_their_rows(job, elsewhere):
    table, shared = job.keyed_table("t", 4, scale=0), random_ids(5000)
    table[np.arange(20_000)] = 0  # It now holds spare rows, which its children must not use.

    def work(number):
        own = table if number < 2 else elsewhere.table("t")
        own.add(random_ids(200, seed=1 + number), 10 + number)
        own.add(shared, 1)
        elsewhere.keyed_table("made by all", 1, scale=0).add(7, 1)

    workers = [FORK.Process(target=work, args=[number]) for number in range(4)]
    for each in workers:
        each.start()
    for number, each in enumerate(workers):
        each.join()
        assert each.exitcode == 0
        assert (table[random_ids(200, seed=1 + number)] == 10 + number).all()
    assert (table[shared] == 4).all() and len(table) == 25_800
    assert job.table("made by all")[7] == 4


def test_a_full_table_loses_nothing_and_goes_on_once_there_is_room():
    credential = output(FAIRFETCH, "tenant", "add", "small", "--quota", "2M").split()[-1]
    with fairfetch.Job(credential=credential) as job:
        job.create("ballast", 1 << 20)
        table, batches = job.keyed_table("t", 64, scale=0), random_ids(5000).reshape(-1, 100)
        with pytest.raises(fairfetch.Error, match="keyed table 't' is full: .*quota") as raised:
            for done, ids in enumerate(batches):
                table.add(ids, 1)
        assert raised.value.status == fairfetch.Status.FULL and done >= 35
        table.add(batches[:done], 1)
        job.delete("ballast")
        table.add(batches[done:], 2)
        assert (table[batches] == 2).all() and len(table) == batches.size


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
