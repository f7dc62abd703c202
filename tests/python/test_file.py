"""A region as a file behaves as the same bytes do in io.BytesIO."""

import dataclasses
import io
import os
import tarfile
import threading
import zipfile
from typing import Any, Iterator

import numpy as np
import pytest
from regions import put

import fairfetch

RANDOM = np.random.default_rng(1)


@pytest.fixture
def job() -> Iterator[fairfetch.Job]:
    with fairfetch.Job(local_bytes=256 << 10) as attached:
        yield attached


def open_with(job: fairfetch.Job, content: bytes) -> Any:
    return fairfetch.File(job.open(put(job, content)))


@pytest.mark.parametrize("size", [0, 1, 4096, 4097, 1_500_001])
def test_any_seeks_and_reads(job: fairfetch.Job, size: int) -> None:
    content = RANDOM.bytes(size)
    file, model = open_with(job, content), io.BytesIO(content)
    assert (file.read(), file.read(), file.size) == (model.read(), b"", size)
    for _ in range(300):
        place, length = int(RANDOM.integers(size + 10)), int(10 ** RANDOM.uniform(-0.2, 5.5))
        whence = int(RANDOM.integers(3))
        offset = place - (0, model.tell(), size)[whence]
        assert file.seek(offset, whence) == model.seek(offset, whence)
        assert file.read_at(place, length) == content[place:place + length]
        assert file.read(length) == model.read(length)
        assert file.readline() == model.readline()
        mine, theirs = np.zeros((2, 50, 3), np.float32)
        assert file.readinto(mine) == model.readinto(theirs.data)
        assert (mine.tobytes(), file.tell()) == (theirs.tobytes(), model.tell())
    file.seek(1 << 70)
    assert file.read(1 << 70) == b""


def test_lines_are_read_many_at_a_time(job: fairfetch.Job, monkeypatch: Any) -> None:
    lengths = [*RANDOM.integers(40, size=20_000), 700_000, 0, 5]
    content = b"\n".join(b"x" * length for length in lengths)
    file, fill, reads = open_with(job, content), fairfetch.File._fill, []
    monkeypatch.setattr(fairfetch.File, "_fill", lambda *given: reads.append(fill(*given)))
    assert list(file) == list(io.BytesIO(content)) and len(reads) < 30
    file.seek(0)
    assert file.readline(1) + file.readline(None) + file.readline() + file.read() == content
    file.seek(0)
    file.readline()
    file.close()
    with pytest.raises(ValueError, match="closed"):
        file.readline()


def test_each_line_of_a_writable_region_has_the_latest_write(job: fairfetch.Job) -> None:
    region = job.create("lines", 8, "shared")
    region.scatter(0, b"old\nold\n")
    file = fairfetch.File(region)
    assert file.readline() == b"old\n"
    region.scatter(4, b"new")
    assert file.readline() == b"new\n"


def test_libraries_that_take_files(job: fairfetch.Job) -> None:
    archive, array = io.BytesIO(), RANDOM.random(10_000)
    np.savez_compressed(archive, first=array, second=-array)
    assert np.array_equal(np.load(open_with(job, archive.getvalue()))["second"], -array)
    assert zipfile.ZipFile(open_with(job, archive.getvalue())).testzip() is None

    archive = io.BytesIO()
    with tarfile.open(fileobj=archive, mode="w:gz") as tar:
        tar.add(__file__, "test")
    assert tarfile.open(fileobj=open_with(job, archive.getvalue())).getnames() == ["test"]

    lines = [f"{n} é{'x' * n}\r\n" for n in range(0, 3000, 7)]
    text = io.TextIOWrapper(open_with(job, "".join(lines).encode()), "utf-8", newline="")
    assert list(text) == lines


def test_each_read_sees_the_latest_write(job: fairfetch.Job) -> None:
    with fairfetch.Job(node=1) as other:
        region = other.create("changing", 4096)
        file = fairfetch.File(job.open("changing"))
        for value in range(20):
            region.write(0, bytes([value, 10]) * 2048)
            assert file.read(2) == bytes([value, 10])


def test_a_dropped_file_leaves_its_region_open(job: fairfetch.Job) -> None:
    table = job.store("table", np.arange(5))
    assert np.load(fairfetch.File(table.region))[3] == table[3] == 3


def test_a_subclass_needs_no_hash(job: fairfetch.Job) -> None:
    @dataclasses.dataclass(init=False)
    class Compared(fairfetch.File):
        name: str

    assert Compared(job.open(put(job, b"read"))).read() == b"read"


def test_threads_share_a_file(job: fairfetch.Job) -> None:
    content = RANDOM.bytes(1 << 20)
    file, parts = open_with(job, content), {}

    def read(start: int) -> None:
        parts[start] = file.read_at(start, 300_000)

    threads = [threading.Thread(target=read, args=[at]) for at in range(0, 1 << 20, 300_000)]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    assert b"".join(parts[start] for start in sorted(parts)) == content


def test_what_a_file_refuses(job: fairfetch.Job) -> None:
    file = open_with(job, b"0123456789")
    cases: list[Any] = [
        (lambda: file.seek(-11, os.SEEK_END), OSError),
        (lambda: file.read_at(-1), OSError),
        (lambda: file.seek(0, 7), ValueError),
        (lambda: file.seek(1.5), TypeError),
        (lambda: file.read(1e9), TypeError),
        (lambda: file.readinto(b"fixed"), TypeError),
        (lambda: file.write(b"x"), io.UnsupportedOperation),
    ]
    for refused, error in cases:
        with pytest.raises(error):
            refused()
    assert file.read(3) == b"012"
    job.delete("file")
    file.close()
    with pytest.raises(ValueError, match="closed"):
        file.read(0)
