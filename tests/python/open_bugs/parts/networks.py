"""Trials that stop servers or cut their paths."""

import contextlib
import os
import subprocess
import sys
import tomllib
import urllib.request

from parts import trials
from parts.trials import call, give_up, need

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
