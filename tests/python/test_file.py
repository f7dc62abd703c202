"""A region as a file behaves as the same bytes do in io.BytesIO."""

import io
import os
import tarfile
import threading
import time
import zipfile
from typing import Any, Iterator

import numpy as np
import pytest
from regions import put

import fairfetch
from fairfetch import _read_ahead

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


@pytest.fixture
def fetched(monkeypatch: pytest.MonkeyPatch) -> list[int]:
    """The positions of the long reads that were not made ahead."""
    positions: list[int] = []
    take = _read_ahead.ReadAhead.take

    def noting(ahead: Any, region: Any, extent: Any, read: Any) -> Any:
        if extent not in ahead._coming:
            positions.append(extent.start)
        return take(ahead, region, extent, read)

    monkeypatch.setattr(_read_ahead.ReadAhead, "take", noting)
    return positions


@pytest.mark.parametrize("ending", [b"", b"\xff\xff\xff\xffPAR1", b"\x00\x10\x00\x00PAR1"])
def test_equal_reads_are_made_ahead(job: fairfetch.Job, fetched: list[int], ending: bytes) -> None:
    piece, content = 100_000, RANDOM.bytes(1_234_567) + ending
    file, buffer = open_with(job, content), bytearray(piece)
    for first in 0, 0, 7:
        file.seek(first)
        fetched.clear()
        for start in range(first, len(content) - piece, 2 * piece):
            assert file.read(piece) == content[start:start + piece]
            assert file.readinto(buffer) == piece and buffer == content[start + piece:][:piece]
        assert fetched == [first, first + piece]
        assert file.read() == content[start + 2 * piece:]


@pytest.mark.parametrize("kind", ["shared", "sealed"])
def test_nothing_that_may_yet_be_written_is_read_ahead(job: fairfetch.Job, kind: Any) -> None:
    region = job.create("changing", 128 * 4096, kind, replace=True)
    file = fairfetch.File(region)
    for part in range(8):
        time.sleep(0.02)
        content = RANDOM.bytes(16 * 4096)
        region.write(range(16 * part, 16 * part + 16), content)
        assert file.read(len(content)) == content


def test_reading_ahead_keeps_to_the_jobs_wishes(job: fairfetch.Job, fetched: list[int]) -> None:
    file = open_with(job, bytes(1 << 20))
    while file.read(1 << 18):  # Over half of the cache.
        pass
    assert len(fetched) == 4
    with fairfetch.Job(prefetch="off") as plain:
        file = fairfetch.File(plain.open("file"))
        assert [len(file.read(1 << 17)) for _ in range(3)] == 3 * [1 << 17]
        time.sleep(0.05)
        assert plain.stats().fetched_blocks == 3 * 32


def test_a_child_reads_on_while_its_parent_reads_ahead(job: fairfetch.Job) -> None:
    content = RANDOM.bytes(8 << 17)
    file = open_with(job, content)
    assert file.read(1 << 17) + file.read(1 << 17) == content[:2 << 17]
    child = os.fork()
    is_right = b"".join(iter(lambda: file.read(1 << 17), b"")) == content[2 << 17:]
    if child == 0:
        os._exit(not is_right)
    assert is_right and os.waitpid(child, 0)[1] == 0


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
