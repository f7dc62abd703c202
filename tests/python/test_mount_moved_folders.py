"""A folder that is moved on the mount keeps all that its files would if each were renamed."""

import concurrent.futures
import contextlib
import errno
import os
import random
import shutil
import signal
import subprocess
import threading
import time
from pathlib import Path

import fairfetch
import numpy as np
import pytest
from harness import FAIRFETCH, comes_true, first, local_cluster, output, wait_for
from mounts import contents, error_of, mounted, start_agent


@pytest.fixture
def old(here):
    (here / "old/inner/empty").mkdir(parents=True)
    (here / "old/inner/file").write_bytes(b"one")
    return here / "old"


def together(*calls):
    """Gives each one's errno, or 0."""
    def outcome_of(call):
        start.wait()
        try:
            call[0](*call[1:])
        except OSError as error:
            return error.errno
        return 0

    start = threading.Barrier(len(calls))
    with concurrent.futures.ThreadPoolExecutor(len(calls)) as threads:
        return list(threads.map(outcome_of, calls))


def fill(folder, names):
    """Makes empty files, much faster than the mount."""
    with fairfetch.Job() as job:
        for at in range(0, len(names), 1000):
            paths = [f"{folder.parent.name}/{folder.name}/{name}" for name in names[at:at + 1000]]
            regions = job.create_many(dict.fromkeys(paths, 0), "sealed")
            job.publish_many(regions)
            for region in regions:
                region.close()


NAMES = [f"{number:04}" for number in range(60)]
MANY = [f"{number:04}" for number in range(9000)]


def test_it_replaces_an_empty_folder(here, there, old):
    (there / "new").mkdir()
    before = contents(old)
    os.rename(old, here / "new")
    assert contents(there / "new") == before and os.listdir(there) == ["new"]


@pytest.mark.parametrize("names", [NAMES, MANY], ids=len)
def test_of_two_nodes_that_move_it_one_gets_all(here, there, names):
    fill(here / "old", names)
    outcomes = together(*[(os.rename, root / "old", root / name)
                          for root, name in [(here, "0"), (there, "1")]])
    assert sorted(outcomes) == [0, errno.ENOENT]
    [winner] = here.iterdir()
    assert winner.name == str(outcomes.index(0)) and sorted(os.listdir(winner)) == names


def test_of_two_folders_that_go_to_one_name_one_stays(here, there):
    for name in "01":
        fill(here / name, [name + each for each in NAMES])
    outcomes = together((os.rename, here / "0", here / "new"),
                        (os.rename, there / "1", there / "new"))
    assert sorted(outcomes) == [0, errno.ENOTEMPTY]
    assert {name[0] for name in os.listdir(here / "new")} == {str(outcomes.index(0))}


def test_another_node_sees_all_of_it_or_none(here):
    fill(here / "old", NAMES)
    with fairfetch.Job(node=1) as job, concurrent.futures.ThreadPoolExecutor() as threads:
        renaming = threads.submit(os.rename, here / "old", here / "new")
        while not renaming.done():
            assert len(list(job.entries(f"{here.name}/new/"))) in (0, len(NAMES))
        renaming.result()


def test_no_node_finds_a_large_folders_first_name_moved_and_then_its_last_not(here):
    def exists(name):
        return bool(list(job.entries(f"{here.name}/{name}")))

    fill(here / "old", MANY)
    with fairfetch.Job(node=1) as job, concurrent.futures.ThreadPoolExecutor() as threads:
        renaming = threads.submit(os.rename, here / "old", here / "new")
        while not renaming.done():
            assert not (exists(f"new/{MANY[0]}") and exists(f"old/{MANY[-1]}"))
        renaming.result()


@pytest.mark.parametrize("names", [NAMES, MANY], ids=len)
def test_no_node_remembers_an_old_name_once_the_folder_has_moved(here, there, names):
    fill(here / "old", names)
    with open(there / "old" / names[0]), fairfetch.Job() as job:
        job.rename_folder(f"{here.name}/old", f"{here.name}/new")
        (here / "old").mkdir()
        assert not (there / "old" / names[0]).exists() and (there / "new" / names[0]).exists()


@pytest.mark.parametrize("seed", range(3))
def test_a_job_renames_folders_as_a_local_filesystem_does(here, tmp_path, seed):
    def any_folder():
        return "/".join(chance.choices("abc", k=chance.randint(1, 2)))

    def is_done(rename, *paths):
        try:
            rename(*paths)
        except (OSError, ValueError, fairfetch.Error):
            return False
        return True

    chance, local = random.Random(seed), tmp_path / "local"
    with fairfetch.Job() as job:
        for turn in range(60):
            old, new = any_folder(), any_folder()
            for root in here, local:
                (root / new).parent.mkdir(parents=True, exist_ok=True)
                if turn % 3 == 0:
                    (root / old).mkdir(parents=True, exist_ok=True)
                if turn % 6 == 0:
                    (root / old / str(turn)).write_text(old)
            assert old == new or is_done(os.rename, local / old, local / new) == is_done(
                lambda *paths: job.rename_folder(*paths, replace=True),
                f"{here.name}/{old}", f"{here.name}/{new}")
            assert contents(here) == contents(local)


def test_a_large_folders_open_file_goes_along(here, there):
    names = [f"{number:04}" for number in range(4200)]
    fill(here / "old", names)
    with open(here / "old" / names[-1], "ab", 0) as file:
        file.write(b"last")
        os.rename(here / "old", here / "new")
    assert os.listdir(there) == ["new"] and sorted(os.listdir(there / "new")) == names
    assert (there / "new" / names[-1]).read_bytes() == b"last"


def test_files_that_are_saved_in_it_meanwhile_go_along(here, there):
    def save(start):
        for name in NAMES[start::3]:
            for flag in os.O_CREAT, os.O_TRUNC:
                os.close(os.open(f"{name}.part", os.O_WRONLY | flag, dir_fd=folder))
            os.rename(f"{name}.part", name, src_dir_fd=folder, dst_dir_fd=folder)

    (here / "0").mkdir()
    folder, moves = os.open(here / "0", os.O_RDONLY), 0
    with concurrent.futures.ThreadPoolExecutor(3) as threads:
        savers = [threads.submit(save, start) for start in range(3)]
        while moves < 200 and not all(saver.done() for saver in savers):
            os.rename(here / str(moves), here / str(moves + 1))
            moves += 1
    os.close(folder)
    for saver in savers:
        saver.result()
    assert os.listdir(there) == [str(moves)] and sorted(os.listdir(there / str(moves))) == NAMES


@pytest.mark.timed
@pytest.mark.parametrize("is_file", [False, True])
def test_it_outlasts_an_agent_that_is_killed_during_the_call(is_file):
    def rename():
        while not has_ended.is_set():
            os.rename(parent / str(len(moves)), parent / str(len(moves) + 1))
            moves.append(None)

    has_ended, moves = threading.Event(), []
    with local_cluster(), mounted() as (root, _), concurrent.futures.ThreadPoolExecutor() as pool:
        parent = root / "parent"
        fill(parent / "0", NAMES)
        if is_file:
            (parent / "0").rename(root / "aside")
            (parent / "0").touch()
        renamer = pool.submit(rename)
        try:
            for _ in range(5):
                before = len(moves)
                wait_for(lambda: len(moves) > before or renamer.done())
                time.sleep(random.random() / 20)  # So that it comes at any point of a renaming.
                os.kill(first("agent"), signal.SIGKILL)
                start_agent(0)
        finally:
            has_ended.set()
        renamer.result()
        assert os.listdir(parent) == [str(len(moves))]
        assert is_file or sorted(os.listdir(parent / str(len(moves)))) == NAMES


@contextlib.contextmanager
def renaming_in_doubt(folder, new_name):
    """Gives a `mv` whose agent has been killed, most often between the commit and its answer."""
    def bytes_stored():
        return int(Path(f"/proc/{etcd}/io").read_text().split()[3])

    if not os.path.exists("/proc/self/io"):
        pytest.skip("this kernel counts no bytes that a process writes")
    fill(folder, [f"{number:04}" for number in range(2000)])
    agent, etcd = first("agent"), first("etcd")
    before = bytes_stored()
    with subprocess.Popen(["mv", "-T", folder, folder.with_name(new_name)]) as program:
        try:
            wait_for(lambda: bytes_stored() > before + 30_000 or program.poll() is not None)
            os.kill(agent, signal.SIGKILL)
            yield program
        finally:
            start_agent(0)


@pytest.mark.timed
def test_its_repeat_takes_no_other_folder_of_that_name():
    with local_cluster(), mounted(0) as (here, _), mounted(1) as (there, _):
        mail = there / "mail"
        with renaming_in_doubt(here / "mail/inbox", "batch"):
            if is_renamed := comes_true((mail / "batch").exists, 10):
                (mail / "batch").rename(mail / "archive")
                (mail / "inbox").mkdir()
        assert sorted(os.listdir(mail)) == (["archive", "inbox"] if is_renamed else ["batch"])


@pytest.mark.timed
def test_a_killed_caller_leaves_no_open_file_behind():
    with local_cluster(), mounted() as (root, _):
        (root / "runs/going").mkdir(parents=True)
        (root / "runs/going/log").write_bytes(b"one")
        with open(root / "runs/going/log", "ab", 0) as file:
            file.write(b"two")
            with renaming_in_doubt(root / "runs/going", "done") as program:
                program.kill()
                comes_true(lambda: program.poll() is not None, 2)
        assert [log.read_bytes() for log in root.glob("runs/*/log")] == [b"onetwo"]


def test_it_publishes_no_part_of_a_rewrite(here, there, old):
    with open(old / "inner/file", "wb", 0) as file:
        file.write(b"half")
        os.rename(old, here / "new")
        assert (there / "new/inner/file").read_bytes() == b"one"
    assert (there / "new/inner/file").read_bytes() == b"half" and os.listdir(there) == ["new"]


def test_all_of_it_moves(here, there, old):
    before = contents(old)
    os.rename(old, here / "new")
    assert contents(here / "new") == contents(there / "new") == before
    assert os.listdir(here) == ["new"]


def test_its_table_goes_on_taking_writes(here, old):
    with fairfetch.Job() as job:
        table = job.store(f"{here.name}/old/table", np.zeros(2), writable=True)
        output("mv", old, here / "new")
        table[0] = 1
        assert np.load(here / "new/table").tolist() == [1, 0]


@pytest.mark.parametrize("name, before", [("inner/file", b"one"), ("made", b"")])
def test_an_open_file_takes_writes_after_its_folder_is_moved(here, there, old, name, before):
    with open(old / name, "ab", 0) as file:
        file.write(b"two")
        output("mv", old, here / "new")
        file.write(b"three")
    assert (there / "new" / name).read_bytes() == before + b"twothree"
    assert os.listdir(there) == ["new"]


def test_a_program_that_works_in_it_goes_along(here, there, old):
    script = 'mv "$0/old" "$0/new" && mkdir -p "$0/old/inner" && cat file > copy'
    output("sh", "-c", script, here, cwd=old / "inner")
    assert (there / "new/inner/copy").read_bytes() == b"one"
    assert not os.listdir(old / "inner")


def test_a_refusal_changes_nothing(here, old):
    (here / "taken/other").mkdir(parents=True)
    deep = old.joinpath(*["z" * 200] * 3)
    deep.mkdir(parents=True)
    before = contents(here)
    assert error_of(os.rename, old, here / "taken") == errno.ENOTEMPTY
    assert error_of(os.rename, old, here / ("n" * 250)) == errno.ENAMETOOLONG
    assert contents(here) == before


def test_a_revocation_follows_its_file():
    owner, guest = (output(FAIRFETCH, "tenant", "add", n).split()[-1] for n in ("mover", "barred"))
    with mounted(FAIRFETCH_CREDENTIAL=owner) as (far, _), fairfetch.Job(credential=guest) as job:
        (far / "old").mkdir()
        for name in "pay", "news":
            (far / "old" / name).write_bytes(b"text")
        output(FAIRFETCH, "region", "grant", "mover/*", "barred")
        output(FAIRFETCH, "region", "revoke", "mover/old/pay", "barred")
        output("mv", far / "old", far / "new")
        job.open("mover/new/news")
        with pytest.raises(fairfetch.Error):
            job.open("mover/new/pay")


@contextlib.contextmanager
def opened(folder):
    descriptor = os.open(folder, os.O_RDONLY)
    try:
        yield descriptor
    finally:
        os.close(descriptor)


@pytest.mark.parametrize("is_implied", [False, True])
@pytest.mark.parametrize("is_removed", [False, True])
def test_a_program_in_a_folder_never_works_in_its_successor(here, there, is_implied, is_removed):
    for name in "data", "next":
        if not is_implied:
            (there / name).mkdir()
        fill(there / name, ["a", "inner/b", "z"])
    with opened(here / "data") as data, opened(here / "data/inner") as inner:
        os.rename(there / "data", there / "old")
        os.rename(there / "next", there / "data")
        if is_removed:
            shutil.rmtree(there / "old")
        before = contents(there)
        for call in (
                lambda: os.unlink("a", dir_fd=data), lambda: os.unlink("b", dir_fd=inner),
                lambda: os.listdir(data), lambda: os.mkdir("new", dir_fd=data),
                lambda: os.open("a", os.O_RDONLY, dir_fd=data),
                lambda: os.rename(here / "data/z", "a", dst_dir_fd=data)):
            assert error_of(call) == errno.ESTALE
        assert contents(here) == before
        assert not os.path.samestat(os.fstat(data), (here / "data").stat())


def test_an_implied_folder_stays_while_its_files_come_and_go(here, there):
    fill(here / "data", ["a", "m", "z"])
    with opened(here / "data") as data, fairfetch.Job(node=1) as job:
        job.delete(f"{here.name}/data/a")
        assert sorted(os.listdir(data)) == ["m", "z"]
        for name in "mz":
            (there / "data" / name).write_bytes(b"another version")
        for name in "mz":
            os.rename(name, name + "2", src_dir_fd=data, dst_dir_fd=data)
        assert sorted(os.listdir(data)) == ["m2", "z2"]


@pytest.mark.xfail(strict=True, raises=OSError, reason="nothing tells it from another folder")
def test_an_implied_folder_stays_while_another_node_renames_files_over_all_of_its(here, there):
    fill(here / "data", ["a", "z"])
    with opened(here / "data") as data:
        for name in "az":
            (there / "data/part").write_bytes(b"new")
            os.rename(there / "data/part", there / "data" / name)
        assert sorted(os.listdir(data)) == ["a", "z"]
