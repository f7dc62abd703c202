"""Prints the main job's outcomes as they end, and then what they come to."""

import statistics
from typing import Any, Callable, Iterable

import summary
from main_job import ALTERNATIVES, OFF, ON, OTHERS, SERVING_ALONE, Outcome
from shares import PROMISED_ERROR

TARGET_RATIO = 0.5
PROMISED_P99_RATIO = 1.5

Outcomes = dict[str, list[Outcome]]  # By case, in the order in which they ran.


def describe(outcome: Outcome) -> str:
    parts = [f"{name} {run.seconds:.2f} s" for name, run in outcome.runs.items()]
    parts += [f"flood {outcome.flood_gbps:.1f} Gb/s", f"links {outcome.links_full:.0%} full"]
    if outcome.probe_ms:
        parts.append(f"probe's p99 {outcome.probe_ms['p99']:.2f} ms")
    return ", ".join(parts)


def _each(values: Iterable[float], form: str = ".2f") -> str:
    return " ".join(format(value, form) for value in values)


def _judged(values: list[float], most: float, form: str = ".2f") -> str:
    held = sum(value <= most for value in values)
    return f"{_each(values, form)}: at most {most:{form}} in {held} of {len(values)} runs"


def _ratios(above: list[Any], below: list[Any], figure: Callable[[Any], float]) -> list[float]:
    return [figure(a) / (figure(b) or float("nan")) for a, b in zip(above, below)]


def _jobs(outcomes: Outcomes) -> str:
    rows = [["job", "on", "seconds", "own CPU seconds", "GB in, out", "prefetched"]]
    for name in outcomes[ON.name][0].runs:
        for case in ON, OTHERS, OFF:
            found = outcomes[case.name]
            sent, received, _ = map(statistics.fmean, zip(*(each.traffic[name] for each in found)))
            prefetched = statistics.mean(each.usage[name].prefetched_bytes for each in found)
            rows.append([
                name,
                ALTERNATIVES[name] if case is OTHERS else case.name,
                _each(each.runs[name].seconds for each in found),
                f"{statistics.mean(each.runs[name].own_cpu_seconds for each in found):.1f}",
                f"{received / 1e9:.2f}, {sent / 1e9:.2f}",
                "" if case is OTHERS else f"{prefetched / received:.0%}",
            ])
    return summary.aligned(rows)


def _totals(outcomes: Outcomes) -> str:
    rows = [["case", "all CPU seconds", "links full", "flood Gb/s", "lost packets"]]
    for name, found in outcomes.items():
        rows.append([
            name,
            _each((each.cpu_seconds for each in found), ".0f"),
            _each((each.links_full for each in found), ".0%"),
            _each((each.flood_gbps for each in found), ".1f"),
            str(sum(each.lost_packets for each in found)),
        ])
    return summary.aligned(rows)


def _waits(outcomes: Outcomes) -> str:
    probes = {case.name: [o.probe_ms for o in outcomes[case.name]] for case in (ON, OTHERS, OFF)}
    requests = {
        name: [each.runs["serving"].request_ms for each in found if "serving" in each.runs]
        for name, found in outcomes.items()
    }
    rows, ranks = [["wait", "case", "p99 ms", "p99.9", "longest"]], ("p99", "p999", "max")
    for what, cases in ("probe", probes), ("request", requests):
        for name, runs in cases.items():
            if known := [each for each in runs if each]:
                rows.append([what, name, *(_each(each[rank] for each in known) for rank in ranks)])
    return summary.aligned(rows)


def _p99_verdicts(outcomes: Outcomes) -> list[list[str]]:
    """A control compares each run without prefetching to the next such run."""
    on, off = outcomes[ON.name], outcomes[OFF.name]

    def of_request(outcome: Any) -> Any:
        return outcome.runs["serving"].request_ms["p99"]

    def row(whose: str, figure: Callable[[Outcome], float]) -> list[str]:
        verdict = _judged(_ratios(on, off, figure), PROMISED_P99_RATIO)
        control = _each(_ratios(off, off[1:], figure))
        return [f"p99 over off, {whose}", f"{verdict}; control {control}" if control else verdict]

    rows = [row("probe", lambda each: each.probe_ms["p99"] if each.probe_ms else 0)]
    for name in on[0].runs:
        rows.append(row(f"{name}'s misses", lambda each: each.usage[name].miss_p99_ms))
    if "serving" in on[0].runs:
        rows.append(row("requests", of_request))
        ours, valkey, _ = (outcomes[case.name] for case in SERVING_ALONE)
        rows.append(["only serving, p99 over Valkey's", _each(_ratios(ours, valkey, of_request))])
    return rows


def _verdicts(outcomes: Outcomes) -> str:
    def mean_seconds(outcome: Outcome) -> float:
        return statistics.geometric_mean(run.seconds for run in outcome.runs.values())

    on, rows = outcomes[ON.name], _p99_verdicts(outcomes)
    if shares := [each.shares for each in on if each.shares and each.shares.judged_windows]:
        _, judged, broken, coarse = map(sum, zip(*shares))
        worst = _judged([each.worst_error for each in shares], PROMISED_ERROR, ".1%")
        rows.append(["worst share error", worst])
        rows.append(["windows above that", f"{broken} of {judged}; {coarse} more were too coarse"])
    else:
        rows.append(["worst share error", "not judged: no second had enough of a flood"])
    ratios = _ratios(on, outcomes[OTHERS.name], mean_seconds)
    rows.append(["times over off", _each(_ratios(on, outcomes[OFF.name], mean_seconds))])
    rows.append(["times over the alternatives", _judged(ratios, TARGET_RATIO)])
    return summary.aligned(rows)


def report(gbps: float, outcomes: Outcomes) -> str:
    title = f"At {gbps:g} Gb/s, by run. Ratios of times are geometric means over the jobs."
    return "\n\n".join([title, *(part(outcomes) for part in (_totals, _waits, _jobs, _verdicts))])
