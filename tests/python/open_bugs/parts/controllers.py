"""Clusters whose daemons are started by hand."""

import base64
import json
import os
import shutil
import signal
import socket
import subprocess
import threading
import time
import urllib.request

from parts.trials import (
    COMMAND,
    fairfetch,
    free_port,
    give_up,
    must,
    paused,
    send,
    spawn,
    state,
    undo,
    until,
)


def failure(action):
    """The error that the action raises, or nothing."""
    try:
        action()
    except fairfetch.Error as error:
        return error
    return None


def delayed(port, seconds):
    """Gives the port of a relay to etcd, which holds each write back for `seconds()`."""
    listener = undo.enter_context(socket.create_server(("127.0.0.1", 0)))

    def carry(source, target, wait):
        try:
            while data := source.recv(1 << 20):
                if wait and b'"success"' in data:
                    time.sleep(wait())
                target.sendall(data)
            target.shutdown(socket.SHUT_WR)
        except OSError:
            pass

    def serve():
        while True:
            try:
                near = listener.accept()[0]
            except OSError:
                return
            try:
                far = socket.create_connection(("127.0.0.1", port))
            except OSError:
                near.close()
                continue
            for ends in (near, far, seconds), (far, near, None):
                ends[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=carry, args=ends, daemon=True).start()

    threading.Thread(target=serve, daemon=True).start()
    return listener.getsockname()[1]


class Cluster:
    """Use it in `trial(start=False)`. A server for each letter of `hosts`. Adds the tenant
    `default`.
    """

    def __init__(
        self,
        hosts="abc",
        capacity="256MiB",
        controllers=1,
        nodes=1,
        timing="",
        etcd_flags=(),
        etcd_delay=None,
    ):
        self.running, self.admin = {}, {}
        self.etcd_port, self.peer_port, self.etcd_flags = free_port(), free_port(), etcd_flags
        self.start_etcd()
        port = delayed(self.etcd_port, etcd_delay) if etcd_delay else self.etcd_port
        os.mkdir("c", 0o700)
        must("secret", "c/secret")
        with open("c/cluster.toml", "w") as file:
            file.write(
                f'secret_file = "secret"\netcd = [{{endpoint = "http://127.0.0.1:{port}"}}]\n'
                f"server_cpu = {{spin = false}}\nagent_cpu = {{spin = false}}\ntiming = "
                f"{{{timing}}}\n"
            )
        for number in range(controllers):
            self.append("controller", number, f'address = "{free_port()}"')
        for number in range(nodes):
            self.append("agent", number, 'cache_limit = "1GiB"')
        for number, host in enumerate(hosts):
            self.append_server(number, host, capacity)
        for daemon in self.admin:
            self.start(*daemon)
        if not until(lambda: state().get("balanced"), 20):
            give_up(f"the cluster does not start: {state().get('problems')}")
        os.environ["FAIRFETCH_CREDENTIAL"] = must("tenant", "add", "default")
        for number in range(nodes):
            self.await_agent(number)

    def append(self, role, number, lines):
        self.admin[role, number] = free_port()
        with open("c/cluster.toml", "a") as file:
            file.write(
                f"[[{role.replace('agent', 'node')}]]\nadmin = "
                f'"{self.admin[role, number]}"\n{lines}\n'
            )

    def append_server(self, number, host, capacity):
        self.append(
            "server", number, f'address = "{free_port()}"\ncapacity = "{capacity}"\nhost = "{host}"'
        )

    def start(self, role, number):
        with open(f"{role}-{number}.log", "a") as log:
            self.running[role, number] = spawn(
                [COMMAND, role, "--config=c/cluster.toml", f"--id={number}"], stdout=log, stderr=log
            )

    def stop(self, role, number, how=signal.SIGTERM):
        process = self.running.pop((role, number))
        process.send_signal(how)
        process.wait()

    def kill(self, role, number):
        self.stop(role, number, signal.SIGKILL)

    def pid(self, role, number):
        return self.running[role, number].pid

    def log(self, role, number):
        with open(f"{role}-{number}.log") as file:
            return file.read()

    def await_agent(self, number):
        if not until(lambda: not failure(lambda: fairfetch.Job(node=number).close()), 15):
            give_up(f"agent {number} does not start")

    def start_etcd(self):
        client, peer = f"http://127.0.0.1:{self.etcd_port}", f"http://127.0.0.1:{self.peer_port}"
        self.running["etcd", 0] = spawn(
            [
                "etcd",
                "--data-dir=etcd",
                f"--listen-client-urls={client}",
                f"--advertise-client-urls={client}",
                f"--listen-peer-urls={peer}",
                f"--initial-advertise-peer-urls={peer}",
                f"--initial-cluster=default={peer}",
                *self.etcd_flags,
            ],
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        if not until(lambda: self.etcd("kv/range", key=b"any") is not None, 20):
            give_up("etcd does not start")

    def copy_etcd(self, source, target):
        """With etcd stopped meanwhile. Its own folder is `etcd`."""
        self.stop("etcd", 0)
        shutil.rmtree(target, ignore_errors=True)
        shutil.copytree(source, target)
        self.start_etcd()

    def etcd(self, path, **fields):
        """What etcdctl would ask. Gives nothing if etcd refuses."""
        body = {
            key: base64.b64encode(value).decode() if isinstance(value, bytes) else value
            for key, value in fields.items()
        }
        try:
            with urllib.request.urlopen(
                f"http://127.0.0.1:{self.etcd_port}/v3/{path}", json.dumps(body).encode(), 5
            ) as reply:
                return json.load(reply)
        except OSError:
            return None

    def hang_with_call(self, number, start_call):
        """Pauses a controller just as it has taken a call, while etcd stalls for 0.2 s. Gives
        `start_call()`.
        """
        with paused(self.pid("etcd", 0)):
            spawn([COMMAND, "tenant", "list"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
            time.sleep(0.08)
            call = start_call()
            time.sleep(0.12)
            send(self.pid("controller", number), signal.SIGSTOP)
        return call
