"""What a node makes of a table whose growth others use, though it has yet to hear of it."""

import contextlib
import io
import os
import select
import socket
import threading
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest
from harness import FAIRFETCH, first, local_cluster, output, tcp_sockets, wait_for
from mounts import mounted

import fairfetch

pytestmark = pytest.mark.timed
SLOWDOWN = 16  # After half a lease, a map brings the news by way of the servers.


def relay(listener, port, before_sending):
    def carry(near, peer):
        with contextlib.suppress(OSError), near, socket.create_connection((peer[0], port)) as far:
            while data := (source := select.select([near, far], [], [])[0][0]).recv(1 << 16):
                before_sending(peer[1])
                (far if source is near else near).sendall(data)

    with contextlib.suppress(OSError):
        while True:
            threading.Thread(target=carry, args=listener.accept(), daemon=True).start()


@pytest.fixture(scope="module")
def cluster():
    """Gives a context within which node 0's link to the controller carries nothing."""
    gates = {}  # By the caller's port.

    def hold_back(port):
        if port in gates:
            gates[port].wait()

    @contextlib.contextmanager
    def without_news():
        gate = threading.Event()
        gates.update({int(row[1][-4:], 16): gate for row in tcp_sockets(agent)})
        try:
            yield
        finally:
            gate.set()

    with local_cluster(slowdown=SLOWDOWN), socket.socket() as inner:
        agent, file = first("agent"), Path(os.environ["FAIRFETCH_DIR"], "cluster.toml")
        address = tomllib.loads(text := file.read_text())["controller"][0]["address"]
        host, port = address.rsplit(":", 1)
        inner.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        inner.bind((host, 0))
        inner_port = inner.getsockname()[1]
        output(FAIRFETCH, "cluster", "stop", "controller", 0)
        with socket.create_server((host, int(port))) as outer:
            threading.Thread(target=relay, args=(outer, inner_port, hold_back), daemon=True).start()
            line = f'address = "{address}"'
            file.write_text(text.replace(line, f'{line}\nlisten = "{host}:{inner_port}"'))
            output(FAIRFETCH, "cluster", "start", "controller", 0)
            yield without_news


@contextlib.contextmanager
def late_node(without_news, name, beforehand=lambda: None):
    """A job on node 0, and its table, to which node 1 has appended a row of twos."""
    with fairfetch.Job(node=1) as grower, fairfetch.Job(node=1) as appender, fairfetch.Job() as job:
        grown = grower.empty(name, (0, 8), "i8")
        longer, table = appender.table(name), job.table(name)
        beforehand()
        with ThreadPoolExecutor(1) as thread, without_news():
            thread.submit(grown.region.grow, 1 << 20)
            wait_for(lambda: longer.region.holds(1 << 20))
            longer.append(np.full((1, 8), 2))
            yield job, table


@pytest.fixture
def late(cluster, request):
    with late_node(cluster, request.node.name) as job_and_table:
        yield job_and_table


def test_a_lookup_finds_the_row(late):
    assert late[1][:].tolist() == [[2] * 8]


def test_a_snapshot_has_it(late):
    job, table = late
    assert job.snapshot({"copy": table})[0][:].tolist() == [[2] * 8]


def test_a_private_copy_has_it(late):
    assert fairfetch.Table(late[1].region._private_copy())[:].tolist() == [[2] * 8]


def test_get_writes_it(late, tmp_path):
    output(FAIRFETCH, "get", late[1].region.name, tmp_path / "got.npy")
    assert np.load(tmp_path / "got.npy").tolist() == [[2] * 8]


@pytest.mark.parametrize("size", [-1, 1 << 21])
def test_a_file_reaches_it(late, size):
    content = fairfetch.File(late[1].region).read(size)
    assert np.load(io.BytesIO(content)).tolist() == [[2] * 8]


@pytest.mark.parametrize("end", ["read", "seek"])
def test_a_file_open_on_the_mount_reaches_growth_that_its_node_missed(cluster, end):
    with contextlib.ExitStack() as stack:
        folder, files = stack.enter_context(mounted())[0], []

        def open_it():
            files.append(stack.enter_context(open(folder / end, "rb", buffering=0)))

        with late_node(cluster, end, open_it):
            if end == "read":
                assert os.pread(files[0].fileno(), 2, (1 << 20) - 1) == b"\0"
            else:
                assert files[0].seek(0, os.SEEK_END) == 1 << 20


@pytest.mark.xfail(strict=True, raises=fairfetch.Error, reason="only a controller knows its end")
def test_an_open_file_is_read_to_its_end_with_no_controller():
    with fairfetch.Job() as job:
        file = fairfetch.File(job.create("open", 10))
        output(FAIRFETCH, "cluster", "stop", "controller", 0)
        try:
            assert file.read() == bytes(10)
        finally:
            output(FAIRFETCH, "cluster", "start", "controller", 0)
