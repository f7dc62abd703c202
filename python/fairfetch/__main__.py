"""Runs the `fairfetch` command that was installed with this package."""

import os
import signal
import sys

from ._abi import PREFIX


def main() -> None:
    for number in signal.SIGPIPE, signal.SIGXFSZ:  # Python ignores them, and exec would keep that.
        signal.signal(number, signal.SIG_DFL)
    program = PREFIX / "bin" / "fairfetch"
    os.execv(program, [str(program), *sys.argv[1:]])


if __name__ == "__main__":
    main()
