"""The tables of where the time goes, on made-up records, and the meters that make real ones."""

import os
import socket
import subprocess
import time

import meters
import numpy as np
import pytest
import timeline
from isolation import run_isolated
from meters import Record, Sample
from test_main_job import pytestmark as needs_root
from timing import FORK, SPAN, WHOLE, Run

GBPS = 8e-6  # 1,000 bytes a second.
IDLE = Sample(0, 0, 0, 0, 0, 0, 0, 0, {}, {})


def host(role, address, seconds, peers=None, test_seconds=1):
    """With two cores. Takes what differs from an idle host in each second."""
    samples = [IDLE._replace(began=at, ended=at + 1, **each) for at, each in enumerate(seconds)]
    return Record(role, address, 2, samples, peers or {}, test_seconds)


def job(node, seconds, cpu_seconds=1, least_bytes=0, phases=()):
    spans = np.array([(0, WHOLE, 0, seconds), *((0, *each) for each in phases)], SPAN)
    run = Run(seconds, cpu_seconds, 0, {}, None, [cpu_seconds], spans)
    return timeline.Job(node, run, least_bytes)


def of(jobs, servers=()):
    return timeline.Timeline(jobs, [*servers, *(each.node for each in jobs)], GBPS)


def row(table, name):
    return next(line.split()[1:] for line in table.splitlines() if line.split()[0] == name)


def test_each_second_goes_to_what_was_full_on_the_node_or_on_a_server_that_it_uses():
    own = [{"busy_seconds": 2}, {"received_bytes": 900}, {"disk_seconds": 1}]
    node = host("graph", "n", [*own, {"busiest_thread_seconds": 1}, {}, {}, {}], {"used": 9})
    used = host("servers", "used", [{"sent_bytes": 1000}] * 5 + [{"busy_seconds": 2}, {}])
    other = host("servers", "other", [{"sent_bytes": 1000}] * 7)
    found = of([job(node, 7)], [used, other]).states(node, 7)
    assert found == pytest.approx(dict.fromkeys(timeline.STATES, 1 / 7))


def test_phases_give_half_ninety_and_last_and_use_stops_at_the_ninety():
    busy_at_first = [{"busy_seconds": 2}] * 9 + [{}] * 11
    jobs = [
        job(host("graph", str(end), busy_at_first), end, phases=[("a", 0, 0.25), ("a", 0.5, 0.75)])
        for end in [*range(1, 10), 20]
    ]
    assert row(of(jobs).phases(), "graph")[:3] == ["5.0", "9.0", "20.0"]
    assert row(of(jobs).phases(), "a")[3:] == ["0.5", "2", "250.0", "250.0", "100%", "0%"]
    assert row(of(jobs).use(), "graph")[:2] == ["10", "100%"]


@pytest.mark.parametrize(
    "seconds, cpu_seconds, test_seconds, why",
    [
        (2.1, 1, 1, "no tail"),
        (4, 2, 2, "a slower machine"),
        (4, 2, 1, "more work"),
        (4, 1, 2, "waiting, mostly for messages"),
    ],
)
def test_says_why_the_last_was_last(seconds, cpu_seconds, test_seconds, why):
    usual = [job(host("graph", name, [{}] * 2), 2) for name in "ab"]
    last = job(host("graph", "c", [{}] * 4, test_seconds=test_seconds), seconds, cpu_seconds)
    found = row(of([*usual, last]).tails(), "graph")
    assert found[0] == "c" and " ".join(found[4:]) == why


@pytest.mark.parametrize("least_bytes, over", [(1000, "4.0"), (4000, "2.0")])
def test_the_limit_is_the_links_or_that_of_the_case_with_the_least_work(least_bytes, over):
    node = host("graph", "n", [{}] * 8)
    cases = {"ours": of([job(node, 8, 6, least_bytes)]), "local": of([job(node, 3, 4)])}
    assert row(timeline.limits(cases), "graph")[-2:] == ["2.0", over]


def compute_and_send(begun, ended, port):
    begun.wait()
    with socket.create_connection(("127.0.0.1", port)) as connection:
        connection.sendall(bytes(50_000))
    while time.thread_time() < 0.5:
        pass
    ended.wait()
    time.sleep(600)


def meter_a_worker(folder):
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    begun, ended = FORK.Barrier(2), FORK.Barrier(2)
    with socket.create_server(("127.0.0.1", 0)) as server:
        FORK.Process(target=compute_and_send, args=(begun, ended, server.getsockname()[1])).start()
        start, stop = meters.prepare([meters.Watched("a", "127.0.0.1", [*os.sched_getaffinity(0)])])
        start()
        begun.wait()
        ended.wait()
        return stop()


@needs_root
def test_the_meters_count_a_threads_work_and_a_links_bytes():
    [record] = run_isolated(meter_a_worker)
    assert sum(sum(each.running_seconds.values()) for each in record.samples) > 0.4
    assert sum(each.busy_seconds for each in record.samples) > 0
    assert sum(each.sent_bytes for each in record.samples) >= 50_000
