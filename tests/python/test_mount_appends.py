"""Several nodes append to one file of the mount."""

import concurrent.futures
import errno
import os

import fairfetch
import pytest
from mounts import error_of


@pytest.mark.parametrize("syncs", [False, True])
def test_two_nodes_that_append_at_once_keep_each_others_bytes(here, there, syncs):
    def append(folder, numbers):
        for number in numbers:
            with open(folder / "log", "ab", 0) as file:
                file.write(bytes([number]))
                if syncs:
                    os.fsync(file)

    count = 20 if syncs else 120
    with concurrent.futures.ThreadPoolExecutor() as threads:
        list(threads.map(append, [here, there], [range(0, count, 2), range(1, count, 2)]))
    assert sorted((here / "log").read_bytes()) == list(range(count))


def test_an_appender_takes_no_name_from_a_writable_region(here):
    file = open(here / "log", "ab", 0)
    file.write(b"line")
    with fairfetch.Job() as job:
        job.create(f"{here.name}/log", 9, "shared")
    assert error_of(file.close) == errno.ESTALE
    assert (here / "log").read_bytes() == bytes(9)


def test_an_appender_adds_to_the_successor_of_a_file_that_was_renamed_elsewhere(here, there):
    (here / "log").write_bytes(b"old ")
    with open(here / "log", "ab", 0) as file:
        file.write(b"line")
        (there / "log").rename(there / "log.1")
        (there / "log").write_bytes(b"new ")
    assert [(there / name).read_bytes() for name in ("log.1", "log")] == [b"old ", b"new line"]


def test_an_appender_brings_back_nothing_that_was_removed_elsewhere(here, there):
    (here / "log").write_bytes(b"old ")
    with open(here / "log", "ab", 0) as file:
        (there / "log").unlink()
        file.write(b"line")
    assert (there / "log").read_bytes() == b"line"
