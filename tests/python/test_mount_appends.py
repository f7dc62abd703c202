"""Several nodes append to one file of the mount."""

import concurrent.futures
import contextlib
import ctypes
import errno
import os
import struct

import fairfetch
import pytest
from mounts import LINUX, error_of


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


@pytest.mark.parametrize("mode", ["ab", "a+b"])
def test_an_open_beside_an_appender_gets_another_nodes_version(here, there, mode):
    (here / "log").write_bytes(b"old ")
    with open(here / "log", mode, 0) as appender:
        appender.write(b"line ")
        (there / "log").write_bytes(b"new ")
        with open(here / "log", "r+b", 0) as late:
            assert late.read().startswith(b"new ")
            late.write(b"late ")
    assert sorted((there / "log").read_bytes().split()) == [b"late", b"line", b"new"]


@pytest.mark.parametrize("mode", ["ab", "a+b"])
def test_a_renamed_files_bytes_leave_its_old_name(here, there, mode):
    (here / "log").write_bytes(b"a")
    with open(here / "log", mode, 0) as writer:
        writer.write(b"b")
        os.rename(there / "log", there / "old")
        assert b"".join(path.read_bytes() for path in here.iterdir()).count(b"a") == 1
    assert (there / "log").read_bytes() == b"b"


@pytest.mark.parametrize("mode", ["ab", "wb", "xb"])
@pytest.mark.parametrize("early", [b"", b"early "])
def test_an_appender_outlasts_a_successor_that_its_own_mount_makes(here, there, mode, early):
    (there / "log").write_bytes(b"old ")
    with open(here / "log", "ab", 0) as appender:
        appender.write(early)
        os.rename(there / "log", there / "log.1")
        with open(here / "log", mode) as successor:
            successor.write(b"new ")
        appender.write(b"late")
    start = early + b"new " if mode == "ab" else b"new " + early  # Appends keep their order.
    assert (there / "log").read_bytes() == start + b"late"


def test_no_append_fails_while_a_log_is_rotated(here, there):
    def append(folder, first):
        for number in range(first, 240, 6):
            with open(folder / "log", "ab", 0) as file:
                file.write(bytes([number]))
            if number % 12 < 6:
                with contextlib.suppress(FileNotFoundError):
                    os.rename(folder / "log", folder / f"log.{number}")

    with concurrent.futures.ThreadPoolExecutor(6) as threads:
        list(threads.map(append, [here, there] * 3, range(6)))
    assert sorted(b"".join(path.read_bytes() for path in here.iterdir())) == list(range(240))


def test_an_appender_cannot_cut_the_file_that_has_taken_its_name(here, there):
    (here / "log").write_bytes(b"old")
    with open(here / "log", "ab", 0) as old:
        os.rename(there / "log", there / "log.1")
        with open(here / "log", "xb") as new:
            new.write(b"new")
        with pytest.raises(OSError, match="Stale"):
            old.truncate(0)
    assert (there / "log").read_bytes() == b"new"


def test_one_mounts_appends_keep_their_order(here, there):
    (here / "log").write_bytes(b"0")
    with open(here / "log", "a+b", 0) as first:
        first.write(b"1")
        for folder, data in (there, b"x"), (here, b"2"):
            with open(folder / "log", "ab") as other:
                other.write(data)
    assert (there / "log").read_bytes().replace(b"x", b"") == b"012"


@pytest.mark.parametrize("mode", ["ab", "a+b"])
@pytest.mark.parametrize("first_to_close", [0, 1])
def test_appends_to_two_versions_in_turn_keep_their_order(here, there, mode, first_to_close):
    (here / "log").write_bytes(b"0")
    with open(here / "log", "r+b"), open(here / "log", "ab", 0) as early:
        with open(there / "log", "ab") as other:
            other.write(b"x")
        with open(here / "log", mode, 0) as late:
            for number, file in enumerate([late, early, early, late, early], 1):
                file.write(b"%d" % number)
            [early, late][first_to_close].close()
    assert (there / "log").read_bytes() == b"0x12345"


def test_fsync_asks_for_no_repeat_of_an_append_that_is_in_the_file(here, there):
    (here / "log").write_bytes(b"..")
    with open(here / "log", "ab", 0) as appender, open(here / "log", "r+b", 0) as editor:
        appender.write(b"1")
        os.fsync(editor)  # It publishes the append.
        editor.write(b"A")
        (there / "log").write_bytes((there / "log").read_bytes())
        assert error_of(editor.close) == errno.ESTALE
        assert error_of(os.fsync, appender) == errno.EIO
    assert (there / "log").read_bytes() == b"..1"


@pytest.mark.skipif(LINUX < [6, 9], reason="it needs Linux 6.9")
def test_a_write_that_asks_not_to_be_appended_is_refused(here, there):
    no_append = 0x20
    with open(here / "log", "ab", 0) as file:
        file.write(b"count=0;")
        assert error_of(os.pwritev, file.fileno(), [b"2"], 6, no_append) == errno.EOPNOTSUPP
        (there / "log").write_bytes(b"a longer version;")
        os.fsync(file)
        file.write(b"last")
    assert (there / "log").read_bytes() == b"a longer version;count=0;last"


@pytest.mark.skipif(os.uname().machine != "x86_64", reason="it has that machine's system calls")
def test_an_asynchronous_append_keeps_its_order(here):
    io_setup, io_destroy, io_getevents, io_submit = range(206, 210)
    call, context = ctypes.CDLL(None).syscall, ctypes.c_ulong()
    if call(io_setup, 1, ctypes.byref(context)) != 0:
        pytest.skip("this kernel has no AIO")
    content = b"".join(bytes([number]) * (1 << 20) for number in range(16))
    address = ctypes.cast(content, ctypes.c_void_p).value
    for name in "abcd":
        with open(here / name, "ab", 0) as file:
            write = struct.pack("16xH2xIQQ24x", 1, file.fileno(), address, len(content))
            assert call(io_submit, context, 1, ctypes.byref(ctypes.c_char_p(write))) == 1
            assert call(io_getevents, context, 1, 1, ctypes.create_string_buffer(32), None) == 1
        assert (here / name).read_bytes()[::1 << 20] == bytes(range(16))
    call(io_destroy, context)


def test_appends_go_on_while_another_opening_has_emptied_the_file(here):
    with open(here / "log", "ab", 0) as file:
        file.write(b"a long line")
        other = os.open(here / "log", os.O_WRONLY | os.O_TRUNC)
        for part in b"one", b"two":
            file.write(part)
        os.close(other)
    assert (here / "log").read_bytes() == b"onetwo"
