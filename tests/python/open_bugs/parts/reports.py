"""Reads a job's report."""

import re

UNITS = {"B": 1, "KiB": 1 << 10, "MiB": 1 << 20, "GiB": 1 << 30}


def report_lines(job):
    """The table in a job's report, as {table: {column: text}}."""
    rows = [
        re.split(r"\s{2,}", line.strip()) for line in job.report().split("\n\n")[1].splitlines()
    ]
    return {row[0]: dict(zip(rows[0], row)) for row in rows[1:]}


def size_in(cell):
    found = re.fullmatch(r"([\d.]+) ?(\w*B)", cell)
    return float(found[1]) * UNITS[found[2]] if found else 0


def peak_mib():
    with open("/proc/self/status") as file:
        return int(re.search(r"VmHWM:\s*(\d+)", file.read())[1]) / 1024
