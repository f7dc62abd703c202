"""Prints where a main job's time went. README.md explains the tables."""

import collections
import statistics
from typing import Any, Callable, Iterable, NamedTuple

import numpy as np
import summary
from meters import Record, Sample
from timing import WHOLE, Run

FULL = 0.85  # Of a host's cores, its link, or one thread.
NOTABLE = 1.15  # Times the median.
SERVERS = "servers"
STATES = "cores", "link", "disk", "one thread", "server's link", "server's cores", "messages"


class Job(NamedTuple):
    """One program's run. Its node's role is the program's name."""

    node: Record
    run: Run
    least_bytes: int


def _finished(ends: Iterable[float]) -> list[float]:
    """When half, 90% and all had."""
    return list(np.percentile(list(ends), [50, 90, 100], method="inverted_cdf"))


def _overlaps(host: Record, spans: Any) -> Any:
    """The part of each sample that lies in those spans, summed over them."""
    began, ended = np.array([each[:2] for each in host.samples]).T[:, :, None]
    starts, ends = np.reshape(spans, (-1, 2)).T
    inside = np.clip(ends, began, ended) - np.clip(starts, began, ended)
    return (inside / (ended - began)).sum(1)


def _total(host: Record, spans: Any, figure: Callable[[Sample], float]) -> float:
    return float(_overlaps(host, spans) @ list(map(figure, host.samples)))


def _seconds(sample: Sample) -> float:
    return sample.ended - sample.began


class Timeline:
    """Of one case."""

    def __init__(self, jobs: list[Job], hosts: list[Record], gbps: float) -> None:
        self.jobs, self.hosts = dict[str, list[Job]](), dict[str, list[Record]]()
        self.bytes_per_second = gbps * 1e9 / 8
        for job in jobs:
            self.jobs.setdefault(job.node.role, []).append(job)
        for host in hosts:
            self.hosts.setdefault(host.role, []).append(host)

    def _ninety(self, role: str) -> float:
        """When 90% of its processes had finished, or of all if it has none."""
        jobs = self.jobs.get(role) or [job for each in self.jobs.values() for job in each]
        return _finished(end for job in jobs for end in job.run.ends(WHOLE))[1]

    def _link(self, sample: Sample) -> float:
        """The seconds that its fuller direction took."""
        return max(sample.sent_bytes, sample.received_bytes) / self.bytes_per_second

    def _own_state(self, host: Record, sample: Sample) -> str:
        uses = {
            "link": self._link(sample),
            "cores": sample.busy_seconds / host.cores,
            "disk": sample.disk_seconds,
            "one thread": sample.busiest_thread_seconds,
        }
        return next((name for name, use in uses.items() if use >= FULL * _seconds(sample)), "")

    def _servers_of(self, host: Record) -> list[Record]:
        """Those that carried a tenth as much for it as the one that carried most."""
        servers = self.hosts.get(SERVERS, []) if host.role != SERVERS else []
        counts = [host.bytes_by_peer.get(each.address, 0) for each in servers]
        return [each for each, count in zip(servers, counts) if count >= max(counts) / 10]

    def states(self, host: Record, until: float) -> dict[str, float]:
        """The part of that time for which each thing was the first, in this order, to be full."""
        found, servers = dict.fromkeys(STATES, 0.0), self._servers_of(host)
        for sample, part in zip(host.samples, _overlaps(host, [0, until])):
            if not part:
                break
            middle = (sample.began + sample.ended) / 2
            theirs = {
                f"server's {self._own_state(server, at)}"
                for server in servers for at in server.samples if at.began <= middle < at.ended
            }
            state = self._own_state(host, sample) or next(
                (each for each in STATES if each in theirs), STATES[-1]
            )
            found[state] += part * _seconds(sample) / until
        return found

    def phases(self) -> str:
        rows = [["phase", "half", "90%", "last", "inside", "calls", "p50 ms", "p99", "CPU", "link"]]
        for name, jobs in self.jobs.items():
            for phase in dict.fromkeys(jobs[0].run.spans["phase"]):
                spans = [job.run.during(phase) for job in jobs]
                ends = [end for job in jobs for end in job.run.ends(phase)]
                seconds = np.diff(np.concatenate(spans)).ravel()
                cores, link = np.sum([
                    (
                        _total(job.node, own, lambda at: at.busy_seconds / job.node.cores),
                        _total(job.node, own, self._link),
                    ) for job, own in zip(jobs, spans)
                ], 0) / seconds.sum()
                calls = len(seconds) // len(ends)
                rows.append([
                    name if phase == WHOLE else f"  {phase}",
                    *(f"{each:.1f}" for each in (*_finished(ends), seconds.sum() / len(ends))),
                    str(calls),
                    *(f"{1e3 * ms:.1f}" * (calls > 1) for ms in np.percentile(seconds, [50, 99])),
                    f"{cores:.0%}",
                    f"{link:.0%}",
                ])
        return summary.aligned(rows)

    def use(self) -> str:
        rows = [["up to the 90%", "hosts", "cores", "busiest", "queued", "out", "in", "disk MB/s"]]
        for role, hosts in self.hosts.items():
            until = self._ninety(role)
            busy, queued, sent, received, disk = np.transpose([
                [_total(host, [0, until], figure) / until for figure in (
                    lambda at: at.busy_seconds / host.cores,
                    lambda at: sum(at.queued_seconds.values()),
                    lambda at: at.sent_bytes / self.bytes_per_second,
                    lambda at: at.received_bytes / self.bytes_per_second,
                    lambda at: at.disk_bytes / 1e6,
                )] for host in hosts
            ])
            rows.append([
                role, str(len(hosts)), f"{busy.mean():.0%}", f"{busy.max():.0%}",
                f"{queued.mean():.1f}", f"{sent.mean():.0%}", f"{received.mean():.0%}",
                f"{disk.mean():.0f}",
            ])
        return summary.aligned(rows)

    def bottlenecks(self) -> str:
        rows = [["held back by", *STATES]]
        for role in SERVERS, *self.jobs:
            found = [self.states(host, self._ninety(role)) for host in self.hosts.get(role, [])]
            parts = (sum(each[state] for each in found) / (len(found) or 1) for state in STATES)
            rows.append([role, *(f"{part:.0%}" for part in parts)])
        return summary.aligned(rows)

    def threads(self) -> str:
        rows = [["threads", "cores running+queued, up to the 90%"]]
        for role, hosts in self.hosts.items():
            until = self._ninety(role)
            running, queued = (collections.defaultdict[str, float](float) for _ in range(2))
            for host in hosts:
                for at, part in zip(host.samples, _overlaps(host, [0, until]) / until / len(hosts)):
                    for name, seconds in at.running_seconds.items():
                        running[name] += part * seconds
                        queued[name] += part * at.queued_seconds[name]
            names = sorted(running, key=running.__getitem__, reverse=True)[:6]
            words = (f"{n} {running[n]:.2f}+{queued[n]:.2f}" for n in names if running[n] >= 0.02)
            rows.append([role, ", ".join(words)])
        return summary.aligned(rows)

    def tails(self) -> str:
        rows = [["the last", "on", "time", "CPU", "core's test", "why (figures over the median)"]]
        for name, jobs in self.jobs.items():
            processes = [
                (job.node, (end, cpu, job.node.test_seconds))
                for job in jobs
                for end, cpu in zip(job.run.ends(WHOLE), job.run.process_cpu_seconds)
            ]
            node, last = max(processes, key=lambda each: each[1])
            ratios = np.divide(last, np.median([each for _, each in processes], 0))
            states = self.states(node, last[0])
            causes = {
                "no tail": ratios[0] < NOTABLE,
                "a slower machine": min(ratios[1:]) >= max(NOTABLE, ratios[0] / NOTABLE),
                "more work": ratios[1] >= max(NOTABLE, ratios[0] / NOTABLE),
                f"waiting, mostly for {max(states, key=states.__getitem__)}": True,
            }
            why = next(cause for cause, holds in causes.items() if holds)
            rows.append([name, node.address, *(f"{each:.2f}" for each in ratios), why])
        return summary.aligned(rows)


def limits(timelines: dict[str, Timeline]) -> str:
    """The first case is set against the limit. A time is the median of a program's tenants."""
    rows = [["seconds", *timelines, "link's limit", "cores' limit", "over the limit"]]
    first = next(iter(timelines.values()))
    for name, jobs in first.jobs.items():
        cases = [each.jobs.get(name, []) for each in timelines.values()]
        times = [statistics.median([job.run.seconds for job in each] or [np.nan]) for each in cases]
        link = statistics.median(job.least_bytes for job in jobs) / first.bytes_per_second
        cores = min(
            statistics.median(job.run.own_cpu_seconds / job.node.cores for job in each)
            for each in cases if each
        )
        figures = *times, link, cores, times[0] / max(link, cores)
        rows.append([name, *(f"{each:.1f}" for each in figures)])
    return summary.aligned(rows)


def report(timelines: dict[str, Timeline]) -> str:
    parts = ["Where the time went", limits(timelines)]
    for case, each in timelines.items():
        parts += [f"== {case}", each.phases(), each.use(), each.bottlenecks(), each.threads()]
        parts.append(each.tails())
    return "\n\n".join(parts)
