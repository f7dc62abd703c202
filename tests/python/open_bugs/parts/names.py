"""Trials of regions' names and lifetimes."""

import json
import subprocess

from parts import trials
from parts.trials import BLOCK, COMMAND, fairfetch, must


def failure(action):
    """The error that the action raises, or nothing."""
    try:
        action()
    except fairfetch.Error as error:
        return error
    return None


def named(error):
    return f"FF_{error.status.name} ({str(error).strip()})" if error else "no error"


def listed():
    """`region list --json`."""
    return json.loads(
        subprocess.run([COMMAND, "region", "list", "--json"], capture_output=True).stdout
    )


def publish(job, name, value, size=BLOCK):
    """Gives the name a sealed region whose first byte is `value`, in place of any other."""
    with job.create(name, size, "sealed", replace=True) as region:
        region.scatter(0, bytes([value]))
        region.seal()


def reap_soon():
    """Restarts the daemons with `reap_after_ms` at 3 s in place of 60, so that a trial need not
    wait so long.
    """
    must("cluster", "down")
    with open("c/cluster.toml") as file:
        text = file.read()
    if "reap_after_ms = 60000" not in text:
        trials.give_up("the cluster file has no reap_after_ms")
    with open("c/cluster.toml", "w") as file:
        file.write(text.replace("reap_after_ms = 60000", "reap_after_ms = 3000"))
    must("cluster", "up")
