"""The same rows and files on Redis, behind a cache in the program.

Requests are built and replies cut up by NumPy, with no Python step for a row as redis-py takes.
"""

import collections
import contextlib
import io
import socket
import subprocess
import threading
import types
from typing import Any, Iterator, Optional

import numpy as np
from numpy.typing import NDArray

Ids = NDArray[np.int64]
Bytes = NDArray[np.uint8]


@contextlib.contextmanager
def servers(count: int) -> Iterator[list[int]]:
    """Gives their ports."""
    ports = []
    with contextlib.ExitStack() as stack:
        for _ in range(count):
            with socket.create_server(("127.0.0.1", 0)) as free:
                ports.append(free.getsockname()[1])
            options = ["--port", str(ports[-1]), "--bind", "127.0.0.1", "--save", ""]
            server = subprocess.Popen(["redis-server", *options], stdout=subprocess.PIPE, text=True)
            stack.enter_context(server)
            stack.callback(server.kill)
            assert any("Ready to accept" in line for line in server.stdout or ())
        yield ports


def _bulk_strings(values: Bytes) -> Bytes:
    head = np.frombuffer(b"$%d\r\n" % values.shape[1], np.uint8)
    framed = np.empty((len(values), len(head) + values.shape[1] + 2), np.uint8)
    framed[:, :len(head)], framed[:, len(head):-2], framed[:, -2:] = head, values, (13, 10)
    return framed


class Values:
    """Values of one length, under numbers, spread over the servers. Each call is one round."""

    def __init__(self, ports: list[int], space: int, length: int) -> None:
        self.length, self._space = length, space << 48
        self._sockets = [socket.create_connection(("127.0.0.1", port)) for port in ports]
        for each in self._sockets:
            each.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)

    def _send(
        self, command: bytes, ids: Ids, values: Optional[Bytes] = None
    ) -> list[tuple[socket.socket, Ids]]:
        sent, homes = [], ids % len(self._sockets)
        for home, server in enumerate(self._sockets):
            places = np.flatnonzero(homes == home)
            if places.size == 0:
                continue
            words = _bulk_strings((ids[places] + self._space).view(np.uint8).reshape(-1, 8))
            if values is not None:
                words = np.hstack([words, _bulk_strings(values[places])])
            count = 1 + len(places) * (1 if values is None else 2)
            server.sendall(b"*%d\r\n$4\r\n%s\r\n%s" % (count, command, words.data))
            sent.append((server, places))
        return sent

    def get(self, ids: Ids) -> Bytes:
        values = np.empty((len(ids), self.length), np.uint8)
        framed = len(b"$%d\r\n" % self.length) + self.length + 2
        for server, places in self._send(b"MGET", ids):
            head = len(b"*%d\r\n" % len(places))
            reply = np.empty(head + len(places) * framed, np.uint8)
            assert server.recv_into(reply.data, 0, socket.MSG_WAITALL) == reply.size
            values[places] = reply[head:].reshape(-1, framed)[:, -2 - self.length:-2]
        return values

    def set(self, ids: Ids, values: Bytes) -> None:
        for server, _ in self._send(b"MSET", ids, values):
            assert server.recv(5, socket.MSG_WAITALL) == b"+OK\r\n"

    def load(self, array: NDArray[Any]) -> None:
        content = array.reshape(-1).view(np.uint8)
        step = max((4 << 20) // self.length, 1)
        for first in range(0, -(-content.size // self.length), step):
            part = content[first * self.length:][:step * self.length]
            values = np.pad(part, (0, -part.size % self.length)).reshape(-1, self.length)
            self.set(first + np.arange(len(values)), values)


def value_bytes(like: NDArray[Any]) -> int:
    """A row, or 64 bytes of short ones."""
    return max(like[:1].nbytes, 64)


class Table:
    """Stands for a fairfetch.Table. Its cache evicts by CLOCK, and its index is not counted."""

    def __init__(self, values: Values, like: NDArray[Any], cache_bytes: int, kind: str) -> None:
        self.shape, self.dtype, self._values = like.shape, like.dtype, values
        # "sealed" lets a thread read ahead.
        self.region = types.SimpleNamespace(
            kind=kind, _is_frozen=kind == "sealed", _id=id(self), block_bytes=4096
        )
        self._row_bytes, self._offset = like[:1].nbytes, 0
        self._rows_a_value = values.length // like[:1].nbytes
        self._cache = np.empty((cache_bytes // values.length, values.length), np.uint8)
        self._rows = self._cache.view(like.dtype).reshape(-1, *like.shape[1:])
        self._slots = np.full(like.nbytes // values.length + 2, -1, np.int32)
        self._owners = np.full(len(self._cache), -1)
        self._is_used = np.zeros(len(self._cache) + 1, bool)  # The last takes the misses' marks.
        self._hand = 0

    def _evict(self, count: int, kept: Any) -> Ids:
        found = [np.empty(0, np.int64)]
        while count > 0:
            window = self._is_used[:-1][self._hand:self._hand + 2 * count]
            free = np.flatnonzero(~window)[:count]
            passed = int(free[-1]) + 1 if len(free) == count else len(window)
            window[:passed] = False
            found.append(self._hand + free)
            self._hand, count = (self._hand + passed) % len(self._cache), count - len(free)
            if self._hand == 0:
                self._is_used[np.concatenate([kept, *found])] = True
        slots = np.concatenate(found)
        self._slots[self._owners[slots]] = -1
        return slots

    def _find(self, keys: Ids) -> Any:
        slots = self._slots[keys]
        self._is_used[slots] = True
        missing = np.sort(keys[slots < 0])
        missing = missing[np.diff(missing, prepend=-1) != 0]
        new = self._evict(len(missing), slots.ravel())
        self._cache[new], self._owners[new] = self._values.get(missing), missing
        self._slots[missing] = new
        return self._slots[keys]

    def __getitem__(self, ids: Any) -> NDArray[Any]:
        if self._rows_a_value == 1:
            return np.asarray(self._rows.take(self._find(ids), 0))
        keys, places = np.divmod(ids, self._rows_a_value)
        return np.asarray(self._rows.take(self._find(keys) * self._rows_a_value + places, 0))

    def add(self, ids: Ids, rows: NDArray[Any]) -> None:
        """For one writer and distinct ids. Unlike fairfetch's, it is stored on one server only."""
        slots = self._find(ids)
        self._rows[slots] = sums = self._rows.take(slots, 0) + rows
        self._values.set(ids, sums.view(np.uint8))

    def hint(self, ids: Any) -> None:
        pass


class Blocks:
    """A file's blocks, for several threads, behind a cache that evicts the least recently used."""

    BYTES = 64 << 10

    def __init__(self, ports: list[int], size: int, cache_bytes: int) -> None:
        self.size, self._ports, self._room = size, ports, cache_bytes // self.BYTES
        self._cache: collections.OrderedDict[int, Bytes] = collections.OrderedDict()
        self._lock, self._thread = threading.Lock(), threading.local()

    def read(self, start: int, end: int) -> bytes:
        if not hasattr(self._thread, "values"):
            self._thread.values = Values(self._ports, 0, self.BYTES)
        numbers = range(start // self.BYTES, -(-end // self.BYTES))
        with self._lock:
            found = {n: self._cache.pop(n) for n in numbers if n in self._cache}
        missing = [n for n in numbers if n not in found]
        found.update(zip(missing, self._thread.values.get(np.array(missing, np.int64))))
        with self._lock:
            self._cache.update(found)
            while len(self._cache) > self._room:
                self._cache.popitem(last=False)
        cuts = ((n, n * self.BYTES) for n in numbers)
        return b"".join(found[n][max(start - at, 0):end - at].data for n, at in cuts)


class File(io.RawIOBase):
    def __init__(self, blocks: Blocks) -> None:
        self._blocks, self._position = blocks, 0

    def readable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return True

    def seek(self, offset: int, whence: int = 0) -> int:
        self._position = (0, self._position, self._blocks.size)[whence] + offset
        return self._position

    def read(self, size: int = -1) -> bytes:
        start = self._position
        self._position = min(start + size, self._blocks.size)
        return self._blocks.read(start, self._position)
