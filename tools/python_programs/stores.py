"""Where a program's data can lie. Each store is loaded once, and opened afresh for each run."""

import contextlib
import datetime
from pathlib import Path
from typing import Any, Iterator

import fsspec
import numpy as np
import on_redis
from numpy.typing import NDArray

import fairfetch
import fairfetch.fsspec

Arrays = dict[str, NDArray[Any]]


class Local:
    """All of it in the program's memory, or a file in the page cache."""

    def __init__(self, arrays: Arrays, local_fraction: float) -> None:
        self.arrays = arrays
        self.cache_bytes = int(local_fraction * sum(array.nbytes for array in arrays.values()))

    def load(self, writable: bool) -> None:
        pass

    @contextlib.contextmanager
    def open(self, processes: int) -> Iterator[None]:
        """Before the program forks its workers, which then call `table` or `file`."""
        yield

    def table(self, name: str) -> Any:
        return self.arrays[name]

    def file(self, name: str, path: Path) -> tuple[Any, str]:
        """An fsspec filesystem, if one is needed, and the file's address."""
        return None, str(path)


class Far(Local):
    def load(self, writable: bool) -> None:
        with fairfetch.Job() as job:
            for name, array in self.arrays.items():
                if not name.endswith(".parquet"):
                    job.store(name, array, replace=True, **{"writable": True} if writable else {})
                    continue
                with job.create(name, array.size, "sealed", replace=True) as region:
                    region.write(np.arange(region.blocks), np.pad(array, (0, -array.size % 4096)))
                    region.seal()

    @contextlib.contextmanager
    def open(self, processes: int) -> Iterator[None]:
        with fairfetch.Job(local_bytes=self.cache_bytes) as self.job:
            self._tables = {n: self.job.table(n) for n in self.arrays if not n.endswith(".parquet")}
            yield

    def table(self, name: str) -> Any:
        return self._tables[name]

    def file(self, name: str, path: Path) -> tuple[Any, str]:
        return fairfetch.fsspec.FileSystem(self.job), f"fairfetch://{name}"


class RedisFileSystem(fsspec.AbstractFileSystem):  # type: ignore[misc]
    protocol = "redis"
    cachable = False

    def __init__(self, blocks: on_redis.Blocks) -> None:
        super().__init__()
        self._blocks = blocks

    def info(self, path: str, **options: object) -> dict[str, Any]:
        return {"name": self._strip_protocol(path), "size": self._blocks.size, "type": "file"}

    def modified(self, path: str) -> datetime.datetime:
        return datetime.datetime.now()

    def _open(self, path: str, **options: object) -> on_redis.File:
        return on_redis.File(self._blocks)


class Redis(Local):
    def __init__(self, arrays: Arrays, local_fraction: float, ports: list[int]) -> None:
        super().__init__(arrays, local_fraction)
        self._fraction, self._ports = local_fraction, ports

    def _values(self, name: str) -> on_redis.Values:
        is_file = name.endswith(".parquet")
        length = on_redis.Blocks.BYTES if is_file else on_redis.value_bytes(self.arrays[name])
        return on_redis.Values(self._ports, list(self.arrays).index(name), length)

    def load(self, writable: bool) -> None:
        self._kind = "shared" if writable else "sealed"
        for name, array in self.arrays.items():
            self._values(name).load(array)

    @contextlib.contextmanager
    def open(self, processes: int) -> Iterator[None]:
        self._processes = processes
        yield

    def table(self, name: str) -> Any:
        array = self.arrays[name]
        cache_bytes = int(self._fraction * array.nbytes / self._processes)
        return on_redis.Table(self._values(name), array, cache_bytes, self._kind)

    def file(self, name: str, path: Path) -> tuple[Any, str]:
        blocks = on_redis.Blocks(self._ports, self.arrays[name].size, self.cache_bytes)
        return RedisFileSystem(blocks), f"redis://{name}"
