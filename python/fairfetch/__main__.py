"""Runs the `fairfetch` command that was installed with this package."""

import os
import signal
import sys
from pathlib import Path
from typing import Mapping

from ._abi import PREFIX


def _first_environment() -> Mapping[bytes, bytes]:
    """In the C locale Python adds LC_CTYPE to its own, which would change `run`'s program."""
    try:
        entries = Path("/proc/self/environ").read_bytes().split(b"\0")
    except PermissionError:  # The interpreter has a capability.
        return os.environb
    pairs = (entry.partition(b"=") for entry in entries)
    return {name: value for name, equals, value in pairs if name and equals}


def main() -> None:
    variables = dict(_first_environment())
    ignored = variables.pop(b"FAIRFETCH_IGNORED_SIGNALS", b"").split()  # From launcher.cpp.
    for number in signal.SIGPIPE, signal.SIGXFSZ:  # Python ignores them, and exec would keep that.
        if b"%d" % number not in ignored:
            signal.signal(number, signal.SIG_DFL)
    program = PREFIX / "bin" / "fairfetch"
    os.execve(program, [str(program), *sys.argv[1:]], variables)


if __name__ == "__main__":
    main()
