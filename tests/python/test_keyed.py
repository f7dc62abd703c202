import copy
import errno
import multiprocessing
import os
import pickle
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from harness import FAIRFETCH, output
from mounts import error_of, mounted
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the index takes 21 bytes an id")
def test_narrow_rows_take_little_more_than_their_bytes(job):
    table, ids = job.keyed_table("t", 4), random_ids(30_000)
    table[ids] = 1
    assert job.table("t").region.size_bytes <= 1.5 * table[ids].nbytes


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
    with pytest.raises(fairfetch.Error, match="without --seal"):
        job.snapshot({"t": job.table("sealed")}, writable=True, replace=True)
    assert_array_equal(job.table("sealed")[ids], table[ids])
    job.table("again").add(ids, 1)
    assert_array_equal(job.table("again")[ids], table[ids] + 1)


def test_get_fails_if_the_index_changes_under_it(job):
    table = job.keyed_table("t", 1024)
    table[np.arange(600)] = 1  # More than a pipe holds.
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
    with subprocess.Popen([FAIRFETCH, "get", "t", "-"], **pipes) as get:
        get.stdout.read(5000)  # Beyond the header.
        table[-1] = 1
        assert b"get a snapshot" in get.communicate()[1] and get.returncode != 0


def test_only_a_snapshot_can_be_copied_through_a_mount(job):
    table = job.keyed_table("t", 4)
    table[[5, -5]] = 1
    job.snapshot({"saved": table})
    with mounted() as (folder, _):
        assert error_of((folder / "t").read_bytes) == errno.EBUSY
        with open(folder / "t", "rb", 0) as file:
            assert error_of(os.pread, file.fileno(), 1, 7) == errno.EBUSY
        output(FAIRFETCH, "put", "again", folder / "saved")
    assert_array_equal(job.table("again")[[5, -5, 6]], table[[5, -5, 6]])


def test_mistakes_are_refused_and_make_nothing(job):
    table = job.keyed_table("t", 4, seed=3)
    job.empty("dense", (2, 4), np.float32)
    for error, words, call in [
        (fairfetch.Error, "has 4 columns, not 5", lambda: job.keyed_table("t", 5)),
        (ValueError, "has the seed 3, not 0", lambda: job.keyed_table("t", 4, seed=0)),
        (ValueError, "from 1 to 1024", lambda: job.keyed_table("u", 0)),
        (ValueError, "finite", lambda: job.keyed_table("u", 1, scale=np.nan)),
        (ValueError, "keyed_table", lambda: job.table("t", np.float32)),
        (fairfetch.Error, "not a keyed table", lambda: job.keyed_table("dense", 4)),
        (ValueError, "has the scale 0.01, not 1", lambda: job.keyed_table("t", 4, scale=1)),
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
    for each in saved, private, restored, elsewhere.keyed_table("saved", 25), elsewhere.table("t"):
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


def test_grantees_read_and_write_as_far_as_they_may(job):
    credential = output(FAIRFETCH, "tenant", "add", "guest").split()[-1]
    table, ids = job.keyed_table("t", 64), random_ids(3000)
    table.add(ids[:10], 1)
    expected = table[ids]
    with fairfetch.Job(credential=credential, node=1) as guest:
        with pytest.raises(fairfetch.Error):
            guest.keyed_table("default/t", 64)
        assert not guest.regions()
        output(FAIRFETCH, "region", "grant", "default/t", "guest")
        seen = guest.keyed_table("default/t", 64)
        assert_array_equal(seen[ids], expected)
        with pytest.raises(fairfetch.Error, match="reading only"):
            seen[ids[-1]] = 1
        output(FAIRFETCH, "region", "grant", "default/t", "guest", "--write")
        seen = guest.table("default/t")
        seen.add(ids[:20], 1)
        with pytest.raises(fairfetch.Error, match="can't grow for new keys"):
            seen.add(ids, 1)
        expected[:20] += 1
        assert_array_equal(table[ids], expected)
        output(FAIRFETCH, "region", "revoke", "default/t", "guest")
        for call in lambda: seen[ids[0]], lambda: seen[ids[-1]], lambda: len(seen):
            with pytest.raises(fairfetch.Error) as raised:
                call()
            assert raised.value.status == fairfetch.Status.DENIED


def test_a_graph_refuses_it_as_features(job):
    graph = fairfetch.Graph(np.array([0, 1, 1]), np.array([1]))
    with pytest.raises(TypeError, match="numbered from 0"):
        graph.batches([[0]], [1], [job.keyed_table("t", 2)])


class Dictionary:
    """What a keyed table should hold. `blank` has the same initial values, and no rows."""

    def __init__(self, blank, rows=()):
        self.blank, self.rows = blank, dict(rows)

    def __getitem__(self, ids):
        found = self.blank[ids.ravel()]
        for at, key in enumerate(ids.ravel().tolist()):
            found[at] = self.rows.get(key, found[at])
        return found.reshape(*ids.shape, self.blank.dim)

    def write(self, ids, rows, adds):
        for key, old, row in zip(ids.tolist(), self.blank[ids], rows):
            self.rows[key] = self.rows.get(key, old) + row if adds else row

    def check(self, table, ids):
        assert_array_equal(table[ids], self[ids])
        assert table.contains(ids).tolist() == [key in self.rows for key in ids.tolist()]
        assert table.keys().tolist() == sorted(self.rows) and len(table) == len(self.rows)


def in_some_form(random, ids):
    unsigned = ids.view(np.uint64)
    forms = ids, unsigned, ids.tolist(), unsigned.tolist(), ids.astype(">i8"), ids.repeat(2)[::2]
    return forms[random.integers(len(forms))]


@pytest.mark.parametrize("seed", range(8))
def test_random_programs_give_what_a_dictionary_does(job, elsewhere, seed):
    random, dim = np.random.default_rng(seed), [1, 3, 16, 50, 64, 300, 1024, 8][seed]
    handles = [each.keyed_table("t", dim, seed=seed) for each in (job, elsewhere, job)]
    model, saved = Dictionary(job.keyed_table("blank", dim, seed=seed)), []
    if seed % 3 == 0:
        handles[1].pin()
    pool = np.concatenate([ODD_IDS[:-1], np.arange(500) << 32, random_ids(3000, seed)])
    for turn in range(120):
        at = random.integers(len(handles))
        table, owner = handles[at], elsewhere if at == 1 else job
        ids = random.choice(pool[:30 * (turn + 1)], random.choice([0, 1, 7, 70, 400]))
        given, rows = in_some_form(random, ids), random.random((len(ids), dim), np.float32)
        action = random.choice("set add add read many check open save back".split())
        if action == "set":
            table[given] = rows
            model.write(ids, rows, adds=False)
        elif action == "add":
            table.add(given, rows)
            model.write(ids, rows, adds=True)
        elif action == "read":
            table.hint(given)
            assert_array_equal(table.take_async(given).result(), model[ids])
        elif action == "many":
            owner.add([(table, given, rows), (table, ids[::-1], rows)])
            for each in ids, ids[::-1]:
                model.write(each, rows, adds=True)
            for found in owner.gather([(table, given), (table, ids)]):
                assert_array_equal(found, model[ids])
        elif action == "check":
            model.check(table, ids)
        elif action == "open":
            handles[at] = pickle.loads(pickle.dumps(table)) if turn % 2 else owner.table("t")
        elif action == "back" and saved:
            number = random.integers(len(saved))
            owner.restore({table if turn % 2 else "t": owner.table(f"saved {number}")})
            model = Dictionary(model.blank, saved[number].rows)
        else:
            owner.snapshot({f"saved {len(saved)}": table})
            saved.append(Dictionary(model.blank, model.rows))
    for table in handles:
        model.check(table, pool)
    for number, each in enumerate(saved):
        each.check(elsewhere.table(f"saved {number}"), pool[::5])


def test_a_restore_writes_every_bucket_of_a_keyed_table(job):
    """Only a write outranks a key that a killed program has left at an earlier primary."""
    table = job.keyed_table("t", 4)
    table[np.arange(5)] = 1
    (saved,) = job.snapshot({"saved": table})
    only_bucket = table.region.read(3).copy()
    job.restore({table: saved})
    assert (table.region.read(3) != only_bucket).any()
    assert_array_equal(table.keys(), np.arange(5))


def test_a_restore_takes_any_table_with_the_same_initial_values(job):
    table, other, ids = job.keyed_table("t", 4), job.keyed_table("other", 4), random_ids(4000)
    table[ids[:1000]], other[ids[500:]] = 1, 2
    job.restore({table: other})
    assert_array_equal(table[ids], other[ids])
    assert_array_equal(table.keys(), other.keys())
    dense = job.empty("dense", (9, 4), np.float32)
    for words, pair in [
        ("seeds differ", {table: job.keyed_table("seeded", 4, seed=1)}),
        ("only one has keys", {table: dense}),
        ("only one of them is a keyed table", {"t": dense}),
        ("only one of them is a keyed table", {"dense": table}),
    ]:
        with pytest.raises((fairfetch.Error, ValueError), match=words):
            job.restore(pair)
    assert len(table) == 3500 and not dense[:].any()


def test_restores_give_readers_and_writers_no_row_of_another_id(job, elsewhere):
    """Each row holds its id or zeros, and an id whose row is not zeros must be listed."""
    table, ids = job.keyed_table("t", 2, scale=0), 1 + np.arange(6000)
    table[ids[:500]] = ids[:500, None]
    (saved,), is_done = job.snapshot({"saved": table}), threading.Event()

    def work(seed):
        random, own = np.random.default_rng(seed), elsewhere.table("t")
        while not is_done.is_set():
            some = random.choice(ids, 50)
            if seed != 0:
                own[some] = some[:, None]
            rows = own[some]
            assert ((rows == some[:, None]) | (rows == 0) & (some[:, None] > 500)).all()

    with ThreadPoolExecutor() as pool:
        workers = [pool.submit(work, seed) for seed in range(3)]
        try:
            for _ in range(10):
                job.restore({table: saved})
        finally:
            is_done.set()
        for each in workers:
            each.result()
    assert table.contains(ids[table[ids].any(1)]).all()
