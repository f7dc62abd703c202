"""A probe of one server's path that uses no fairfetch: a byte out, and a block's worth back."""
import json
import random
import socket
import threading
import time

from machine import Machine

PORT = 7491
ANSWER_BYTES = 4137
READS_PER_SECOND = 25


def answer(link: socket.socket) -> None:
    with link:
        while link.recv(1):
            link.sendall(bytes(ANSWER_BYTES))


def serve(listener: socket.socket, askers: int) -> None:
    with listener:
        for _ in range(askers):
            threading.Thread(target=answer, args=[listener.accept()[0]]).start()


def ask(machine: Machine, host: str, phase: str, from_s: int, seconds: int) -> None:
    """Records when each read was due and when it ended, in seconds of the phase."""
    time.sleep(max(0, from_s - time.time()))
    reads, due_s = [], 0.0
    with socket.create_connection((host, PORT)) as link:
        while (due_s := due_s + random.expovariate(READS_PER_SECOND)) < seconds:
            time.sleep(max(0, from_s + due_s - time.time()))
            link.sendall(b"?")
            link.recv(ANSWER_BYTES, socket.MSG_WAITALL)
            reads.append((due_s, time.time() - from_s))
    (machine.record / f"{phase}.bare").write_text(json.dumps(reads))


def start(machine: Machine, server: int, phase: str, from_s: int, seconds: int) -> None:
    """Runs this host's part in the background."""
    host = machine.layout.servers[server]
    if machine.name == host:
        listener = socket.create_server((host, PORT))
        listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        listener.settimeout(seconds)
        threading.Thread(target=serve, args=[listener, len(set(machine.layout.nodes))]).start()
    if machine.ids("client"):
        threading.Thread(target=ask, args=[machine, host, phase, from_s, seconds]).start()
