"""No mapping can change a file of the mount, since its changes could be lost with no error."""

import errno
import mmap
import os
import signal
import sys

import numpy as np
import pytest
from harness import attempt
from mounts import error_of, needs_backing_files, needs_shared_mappings

pytestmark = needs_shared_mappings


@needs_backing_files
@pytest.mark.parametrize("mode", ["w+b", "r+b", "a+b"])
@pytest.mark.parametrize("name", ["old", "old.parquet"])
def test_a_file_that_is_open_to_read_and_write_is_refused(here, there, mode, name):
    (here / name).write_bytes(b"old")
    with open(here / name, mode, 0) as file:
        file.write(b"new")
        assert error_of(mmap.mmap, file.fileno(), 0) == errno.ENODEV
        with open(here / name, "ab", 0) as other:
            other.write(b"er")
    assert (there / name).read_bytes().endswith(b"newer")


@needs_backing_files
def test_numpy_is_refused_a_writable_array_and_given_any_other(here):
    assert error_of(np.lib.format.open_memmap, here / "new", "w+", "i8", (9,)) == errno.ENODEV
    np.save(here / "array.npy", np.arange(3))
    with open(here / "array.npy", "r+b"):
        assert error_of(np.load, here / "array.npy", "r+") == errno.ENODEV
        for mode in "rc":
            assert np.load(here / "array.npy", mode).tolist() == [0, 1, 2]


@pytest.mark.parametrize("flag", [0, os.O_DIRECT])
def test_where_mmap_cannot_fail_a_writer_gets_no_page_not_even_a_readers(here, there, flag):
    with open(here / "file", "wb", 0) as first, open(here / "file", "rb") as reader:
        first.write(b"old")
        with mmap.mmap(reader.fileno(), 0, prot=mmap.PROT_READ) as view:
            assert view[:] == b"old"
        with open(os.open(here / "file", os.O_RDWR | flag), "r+b", 0) as file:
            program = "import mmap; mmap.mmap(0, 0)[:] = b'new'"
            assert attempt(sys.executable, "-c", program, stdin=file).returncode == -signal.SIGBUS
    assert (there / "file").read_bytes() == b"old"


def test_a_file_can_be_written_with_o_direct_just_after_it_was_open_without(here, there):
    for number in range(20):
        open(here / "file", "w+b").close()
        with open(os.open(here / "file", os.O_RDWR | os.O_DIRECT), "r+b", 0) as file:
            file.write(b"%d" % number)
    assert (there / "file").read_bytes() == b"19"
