"""Runs the `fairfetch` command that was installed with this package."""

import os
import signal
import sys
from pathlib import Path

from fairfetch._core.abi import PREFIX


def _callers_state() -> list[bytes]:
    """The numbers of the signals that the caller ignored, and then its variables."""
    if "FAIRFETCH_CALLER" in os.environ:  # From launcher.cpp.
        with open(int(os.environ["FAIRFETCH_CALLER"]), "rb") as file:
            return file.read().split(b"\0")
    try:  # In the C locale Python adds LC_CTYPE to its own, which would change `run`'s program.
        return [b"", *Path("/proc/self/environ").read_bytes().split(b"\0")]
    except PermissionError:  # The interpreter has a capability.
        return [b"", *map(b"=".join, os.environb.items())]


def main() -> None:
    ignored, *entries = _callers_state()
    pairs = (entry.partition(b"=") for entry in entries)
    variables = {name: value for name, equals, value in pairs if name and equals}
    for number in signal.SIGPIPE, signal.SIGXFSZ:  # Python ignores them, and exec would keep that.
        signal.signal(number, signal.SIG_DFL)
    for digits in ignored.split():
        signal.signal(int(digits), signal.SIG_IGN)
    program = PREFIX / "bin" / "fairfetch"
    os.execve(program, [str(program), *sys.argv[1:]], variables)


if __name__ == "__main__":
    main()
