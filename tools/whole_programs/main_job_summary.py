"""Prints the main job's outcomes as they end, and then what they come to."""

import statistics
from operator import attrgetter
from typing import Any, Callable, Iterable

import latency
import summary
import timeline
from main_job import ALTERNATIVES, OFF, ON, OTHERS, SERVING_ALONE, TOGETHER, Outcome, Outcomes
from shares import PROMISED_ERROR

SHARED_CORES = "The hosts shared cores, so only bytes and answers are judged. No answer was wrong."


def describe(outcome: Outcome) -> str:
    parts = [f"{name} {run.seconds:.2f} s" for name, run in outcome.runs.items()]
    if len(outcome.runs) == 1:
        parts = [f"{name} {summary.describe(run)}" for name, run in outcome.runs.items()]
    parts += [f"flood {outcome.flood_gbps:.1f} Gb/s", f"links {outcome.links_full:.0%} full"]
    if outcome.probe_ms:
        parts.append(f"probe's p99 {outcome.probe_ms['p99']:.2f} ms")
    return ", ".join(parts)


def _first(outcomes: Outcomes) -> Outcome:
    return next(iter(outcomes.values()))[0]


def _each(values: Iterable[float], form: str = ".2f") -> str:
    return " ".join(format(value, form) for value in values)


def _ratios(above: list[Any], below: list[Any], figure: Callable[[Any], float]) -> list[float]:
    return [figure(a) / (figure(b) or float("nan")) for a, b in zip(above, below)]


def _jobs(outcomes: Outcomes) -> str:
    rows = [["program", "on", "seconds", "CPU seconds", "MB in", "least", "out", "prefetched"]]
    for name, least_bytes in _first(outcomes).least_bytes.items():
        for case in (case for case in TOGETHER if case.name in outcomes):
            found = outcomes[case.name]
            sent, received, _ = map(statistics.fmean, zip(*(each.traffic[name] for each in found)))
            prefetched = statistics.mean(each.usage[name].prefetched_bytes for each in found)
            rows.append([
                name,
                ALTERNATIVES[name] if case is OTHERS else case.name,
                _each(each.runs[name].seconds for each in found),
                f"{statistics.mean(each.runs[name].own_cpu_seconds for each in found):.1f}",
                *(f"{size / 1e6:.0f}" for size in (received, least_bytes, sent)),
                "" if case is OTHERS else f"{prefetched / received:.0%}",
            ])
    return summary.aligned(rows)


def _links(outcomes: Outcomes) -> str:
    rows = [["case", "links full", "flood Gb/s", "flood ran dry", "path limited", "lost packets"]]
    for name, found in outcomes.items():
        limits = [limit > 0 for each in found for limit in each.path_limits_gbps]
        rows.append([
            name,
            _each((each.links_full for each in found), ".0%"),
            _each((each.flood_gbps for each in found), ".1f"),
            _each((each.flood_times_dry for each in found), "d"),
            f"{statistics.mean(limits):.0%}" if limits else "",
            str(sum(each.lost_packets for each in found)),
        ])
    return summary.aligned(rows)


def _cpu(outcomes: Outcomes) -> str:
    roles = _first(outcomes).cpu_seconds_by_role
    rows = [["CPU seconds", "all", *roles]]
    for name, found in outcomes.items():
        means = (statistics.mean(o.cpu_seconds_by_role[role] for o in found) for role in roles)
        totals = _each((each.cpu_seconds for each in found), ".0f")
        rows.append([name, totals, *(f"{mean:.0f}" for mean in means)])
    return summary.aligned(rows)


def _request_ms(outcome: Outcome) -> Any:
    return outcome.runs["serving"].request_ms if "serving" in outcome.runs else None


def _waits(outcomes: Outcomes) -> str:
    kinds: dict[str, Callable[[Outcome], Any]] = {
        "probe": lambda each: each.probe_ms,
        "bare probe": lambda each: each.bare_probe_ms,
        "request": _request_ms,
    }
    rows, ranks = [["wait", "case", "p99 ms", "p99.9", "longest"]], ("p99", "p999", "max")
    for kind, figures in kinds.items():
        for name, found in outcomes.items():
            if known := [each for each in map(figures, found) if each]:
                rows.append([kind, name, *(_each(each[rank] for each in known) for rank in ranks)])
    return summary.aligned(rows)


def _p99_verdicts(outcomes: Outcomes) -> list[list[str]]:
    """Beside a ratio for each run, a control compares each run without prefetching to the next."""
    on, off = outcomes[ON.name], outcomes[OFF.name]

    def of_request(outcome: Outcome) -> Any:
        return _request_ms(outcome)["p99"]

    def row(whose: str, figure: Callable[[Outcome], float]) -> list[str]:
        ratios, control = _each(_ratios(on, off, figure)), _each(_ratios(off, off[1:], figure))
        return [f"p99 over off, {whose}", f"{ratios}; control {control}" if control else ratios]

    rows = [row(f"{name}'s misses", lambda o: o.usage[name].miss_p99_ms) for name in on[0].runs]
    if "serving" in on[0].runs:
        rows.append(row("requests", of_request))
    if SERVING_ALONE[0].name in outcomes:
        ours, valkey, _ = (outcomes[case.name] for case in SERVING_ALONE)
        rows.append(["only serving, p99 over Valkey's", _each(_ratios(ours, valkey, of_request))])
    if all(each.probe_ms and each.bare_probe_ms for each in on + off):
        rows.append(row("bare probe", lambda each: (each.bare_probe_ms or {})["p99"]))
        rows.append(row("probe", lambda each: (each.probe_ms or {})["p99"]))
        pooled = latency.judge(*([each.probe_seconds for each in runs] for runs in (on, off)))
        control = f"control {pooled.control:.2f}" if pooled.control else "no control"
        rows.append(["the probe's runs together", f"{pooled.ratio:.2f}, {control}: {pooled.word}"])
        counts = (f"{slow} of {reads}" for slow, reads in zip(pooled.slow_reads, pooled.reads))
        rows.append(["its slow reads, on and off", ", ".join(counts)])
    return rows


def _share_verdicts(on: list[Outcome]) -> list[list[str]]:
    shares = [each.shares for each in on if each.shares and each.shares.judged_windows]
    if not shares:
        return [["worst share error", "not judged: no second had enough of a flood"]]
    errors = [each.worst_error for each in shares]
    held = sum(error <= PROMISED_ERROR for error in errors)
    _, judged, broken, coarse = map(sum, zip(*shares))
    return [
        ["worst share error", f"{_each(errors, '.1%')}: held in {held} of {len(on)} runs"],
        ["broken windows", f"{broken} of {judged}; {coarse} more were too coarse"],
    ]


def _time_verdicts(outcomes: Outcomes) -> list[list[str]]:
    def mean_seconds(outcome: Outcome) -> Any:
        return statistics.geometric_mean(run.seconds for run in outcome.runs.values())

    def worst(ours: Outcome, theirs: Outcome) -> str:
        ratios = {name: run.seconds / theirs.runs[name].seconds for name, run in ours.runs.items()}
        return f"{max(ratios.values()):.2f} {max(ratios, key=ratios.__getitem__)}"

    on, others, off = (outcomes.get(case.name, []) for case in TOGETHER)
    rows = [
        ["times over off", _each(_ratios(on, off, mean_seconds))],
        ["CPU over the alternatives", _each(_ratios(on, others, attrgetter("cpu_seconds")))],
        ["times over the alternatives", _each(_ratios(on, others, mean_seconds))],
        ["the worst program's", ", ".join(map(worst, on, others))],
    ]
    return [row for row in rows if row[1]]


def _verdicts(outcomes: Outcomes) -> str:
    """Those for which the cases have run."""
    if ON.name not in outcomes:
        return ""
    waits = _p99_verdicts(outcomes) if OFF.name in outcomes else []
    return summary.aligned(waits + _share_verdicts(outcomes[ON.name]) + _time_verdicts(outcomes))


def report(gbps: float, outcomes: Outcomes, has_own_cores: bool) -> str:
    title = f"At {gbps:g} Gb/s, by run. Ratios of times are geometric means over the programs."
    if not has_own_cores:
        return "\n\n".join([title, _jobs(outcomes), SHARED_CORES])
    tables = (table(outcomes) for table in (_waits, _cpu, _links, _jobs, _verdicts))
    return "\n\n".join([title, *filter(None, tables)])


def where_time_went(gbps: float, outcomes: Outcomes) -> str:
    """Of each case's last run."""

    def of_run(outcome: Outcome) -> timeline.Timeline:
        nodes = {host.role: host for host in outcome.hosts}
        jobs = [
            timeline.Job(nodes[name], run, outcome.least_bytes[name])
            for name, run in outcome.runs.items()
        ]
        return timeline.Timeline(jobs, outcome.hosts, gbps)

    return timeline.report({case: of_run(runs[-1]) for case, runs in outcomes.items()})
