"""Trials that damage data or cut the power."""

import os
import re

from parts.trials import BLOCK, GIB, MIB


def flip_a_bit_in_each(pid, marker):
    """The same, in each of a server's first blocks that starts with the marker. Gives how many
    there are.
    """
    flips = 0
    with open(f"/proc/{pid}/maps") as maps, open(f"/proc/{pid}/mem", "r+b", 0) as memory:
        for first, end in re.findall(r"(?m)^(\w+)-(\w+) rw-p \w+ 00:00 0 *$", maps.read()):
            first, end = int(first, 16), int(end, 16)
            data = os.pread(memory.fileno(), 128 * MIB, first) if end - first >= GIB else b""
            for at in range(0, len(data), BLOCK):
                if data.startswith(marker, at):
                    flips += os.pwrite(
                        memory.fileno(), bytes([data[at + 100] ^ 1]), first + at + 100
                    )
    return flips
