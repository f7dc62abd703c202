"""Runs the job for many machines, with a network namespace standing in for each."""

import os
import subprocess
import sys
import time

import machines
import network
import pytest
from isolation import run_isolated
from test_main_job import pytestmark  # noqa: F401
from testbed import COMMAND


def run_everywhere(folder):
    hosts = network.make_hosts([sorted(os.sched_getaffinity(0))] * 8, 1, folder)
    at = [host.address for host in hosts]
    layout = "--control", at[0], "--servers", *at[1:3], "--nodes", *at[3:7], "--flooders", at[7]

    def start(host, verb, *more):
        own = "--own", host.address, "--folder", folder / host.address, "--scale", 0.002
        words = [*host.launcher, sys.executable, machines.__file__, verb, *layout, *own, *more]
        return subprocess.Popen(list(map(str, words)), stdout=subprocess.PIPE)

    subprocess.run([COMMAND, "secret", folder / "secret"], check=True)
    for each in [start(host, "serve", "--secret", folder / "secret") for host in hosts]:
        assert each.stdout.readline() == b"ready\n"
    for store in "fairfetch", "alternatives":
        when = "--store", store, "--start-at", time.time(), "--seconds", 1  # So all are late.
        parts = [
            start(host, "run", *when, "--out", folder / f"{store}-{host.address}.result")
            for host in hosts
        ]
        assert [each.wait() for each in parts] == [0] * len(hosts)
    words = [sys.executable, machines.__file__, "report", *folder.glob("*.result")]
    return subprocess.check_output(words, text=True)


def test_every_program_gives_right_answers_on_both_sides_and_late_machines_are_named():
    report = run_isolated(run_everywhere)
    ours, theirs = report.split("== ")[1:]
    for name in machines.PROGRAMS:
        assert f"\n{name} " in ours and f"\n{name} " in theirs
    assert report.count("s late on") == 16 and "failed" not in report


@pytest.mark.parametrize("own, nodes", [("e", "c d"), ("c", "c b")])
def test_a_machine_with_no_part_or_with_two_is_refused(own, nodes):
    line = f"serve --own {own} --control a --servers b --nodes {nodes} --folder f --secret s"
    ended = subprocess.run([sys.executable, machines.__file__, *line.split()], capture_output=True)
    assert ended.returncode == 2 and b"listed once" in ended.stderr
