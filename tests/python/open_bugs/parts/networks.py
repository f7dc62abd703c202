"""Trials that stop servers or cut their paths."""

import contextlib
import os
import re
import signal
import subprocess
import sys
import tomllib
import traceback
import urllib.request

from parts import trials
from parts.trials import call, give_up, must, need, send, state, undo, until

HTTP = urllib.request.build_opener(urllib.request.ProxyHandler({}))


@contextlib.contextmanager
def trial(**options):
    """The usual one, without Python's clean-up, which threads and open jobs can upset."""
    try:
        with trials.trial(**options):
            yield
    except SystemExit as end:
        sys.stdout.flush()
        os._exit(end.code)


def cluster_file():
    with open("c/cluster.toml", "rb") as file:
        return tomllib.load(file)


def own_network():
    """Starts this program again in a network namespace of its own. It needs root."""
    for program, package in (
        ("unshare", "util-linux"),
        ("ip", "iproute2"),
        ("ss", "iproute2"),
        ("nft", "nftables"),
    ):
        need(program, package)
    if not os.environ.get("HAS_OWN_NETWORK"):
        if call(["unshare", "--net", "true"])[0] != 0:
            give_up("it needs root, for a network namespace")
        os.environ["HAS_OWN_NETWORK"] = "1"
        os.execvp("unshare", ["unshare", "--net", sys.executable, "-B", *sys.argv])
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def port_of(server):
    return int(cluster_file()["server"][server]["address"].rpartition(":")[2])


@contextlib.contextmanager
def cut(group, *servers):
    """A marked daemon's calls to these servers are dropped. It needs `own_network`."""
    ports = ", ".join(str(port_of(each)) for each in servers)
    subprocess.run(
        ["nft", "-f", "-"],
        check=True,
        text=True,
        input=(
            f"table inet path{group} "
            "{ chain c { type filter hook output priority 0; "
            f"meta skgid {group} tcp dport {{ {ports} }} drop; }}; }}\n"
        ),
    )
    yield
    subprocess.run(["nft", "delete", "table", "inet", f"path{group}"], check=True)


def worker(action, *arguments):
    """Forks a process, which is ended with the trial."""
    pid = os.fork()
    if pid == 0:
        try:
            signal.signal(signal.SIGTERM, signal.SIG_DFL)
            action(*arguments)
        except Exception:
            traceback.print_exc()
        finally:
            os._exit(0)

    def end():
        with contextlib.suppress(ChildProcessError):
            if os.waitpid(pid, os.WNOHANG)[0] == 0:
                send(pid, signal.SIGKILL), os.waitpid(pid, 0)

    undo.callback(end)
    return pid


def is_settled():
    now = state()
    return bool(now.get("balanced")) and all(
        each["up"] or each["forgotten"] for each in now["servers"]
    )


def settled(limit=30):
    if not until(is_settled, limit):
        give_up("the cluster did not settle")


def reconfigure(timing=(), **keys):
    """Starts the trial's empty cluster anew, with other times. Each other key of the cluster file
    has a value for each server.
    """
    must("cluster", "down")
    with open("c/cluster.toml") as file:
        head, *entries = file.read().split("[[server]]\n")
    for key, value in dict(timing).items():
        head = re.sub(rf"(?m)^{key} = .*", f"{key} = {value}", head)
    for key, values in keys.items():
        entries = [
            f'{key} = "{value}"\n' + re.sub(rf"(?m)^{key} = .*\n", "", entry)
            for entry, value in zip(entries, values)
        ]
    with open("c/cluster.toml", "w") as file:
        file.write("[[server]]\n".join([head, *entries]))
    must("cluster", "up")
    settled()
