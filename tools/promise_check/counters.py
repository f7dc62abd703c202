"""What a counter may read as, given the adds to it. Every add is a positive random amount."""
from collections import defaultdict
from collections.abc import Iterator

import numpy as np

from calls import answered, may_apply, shown_by_reason
from record import AUDIT, OK, Array, History

SUM_BITS = 44  # A larger value is garbage. The other bits of a word number the counters.
MOST_IN_DOUBT = 16


class Timeline:
    """Events and questions, each with a counter and a time. Questions see only earlier events."""

    def __init__(self, counters: Array, event_times: Array, question_times: Array,
                 is_event: Array, is_question: Array) -> None:
        self.events, self.questions = np.flatnonzero(is_event), np.flatnonzero(is_question)
        both = counters[np.concatenate([self.questions, self.events])]
        times = np.concatenate([question_times[self.questions], event_times[self.events]])
        self.order = np.lexsort((times, both))
        self.counters = both[self.order]

    def in_order(self, values: Array) -> Array:
        both = np.concatenate([np.zeros(len(self.questions), "u8"), values[self.events]])
        return np.asarray(both[self.order])

    def answers(self, running: Array) -> Array:
        unsorted = np.empty_like(running)
        unsorted[self.order] = running
        return unsorted[:len(self.questions)]

    def sums(self, values: Array) -> Array:
        values = self.in_order(values)
        running = np.cumsum(values)
        return self.answers(running - (running - values)[np.searchsorted(self.counters,
                                                                         self.counters)])

    def largest(self, values: Array) -> Array:
        floor = self.counters.astype("u8") << np.uint64(SUM_BITS)
        return self.answers(np.maximum.accumulate(floor + self.in_order(values)) - floor)


def is_torn(values: Array) -> Array:
    return np.asarray(values >> np.uint64(SUM_BITS) != 0)


class Counters:
    """The chosen calls, of which those with one `block` are on one counter."""

    def __init__(self, history: History, chosen: Array) -> None:
        self.history = history
        is_garbage = chosen & is_torn(history.calls["value"])
        self.torn, self.index = np.flatnonzero(is_garbage), np.flatnonzero(chosen & ~is_garbage)
        self.calls = history.calls[self.index]
        self.counter = np.unique(self.calls["block"], return_inverse=True)[1]
        self.adds = may_apply(self.calls)
        self.acknowledged = self.adds & (self.calls["status"] == OK)

    def clocks(self) -> Iterator[tuple[Array, Array]]:
        return self.history.clocks(self.index)

    def sums_before(self, clock: tuple[Array, Array], questions: Array, amounts: Array) -> Array:
        """For each question, of the adds that were acknowledged before it began."""
        start, end = clock
        return Timeline(self.counter, end, start, self.acknowledged, questions).sums(amounts)

    def sums_begun(self, clock: tuple[Array, Array], questions: Array, amounts: Array) -> Array:
        """For each question, of the adds that had begun when it ended."""
        start, end = clock
        return Timeline(self.counter, start, end, self.adds, questions).sums(amounts)

    def seen_before(self, clock: tuple[Array, Array], questions: Array, reads: Array) -> Array:
        """For each question, the most that one of these reads had shown before it began."""
        start, end = clock
        return Timeline(self.counter, end, start, reads, questions).largest(self.calls["value"])

    def wrong_reads(self, reads: Array, amounts: Array) -> list[str]:
        """Each has every acknowledged add, none that came later, and all that others saw."""
        value = self.calls["value"][reads]
        wrong = {words: np.zeros(len(value), bool)
                 for words in ("too little", "too much", "went back")}
        for clock in self.clocks():
            wrong["too little"] |= value < self.sums_before(clock, reads, amounts)
            wrong["too much"] |= value > self.sums_begun(clock, reads, amounts)
            wrong["went back"] |= value < self.seen_before(clock, reads, reads)
        found = {words: self.index[reads][which] for words, which in wrong.items()}
        return shown_by_reason(self.history, found)

    def wrong_audits(self, totals: dict[int, int], amounts: Array) -> list[str]:
        """An add that was doubled could hide behind one in doubt that never took effect.

        `totals` has what some of the audits found.
        """
        in_doubt = defaultdict(list)
        for each in np.flatnonzero(self.adds & ~self.acknowledged):
            in_doubt[self.counter[each]].append(int(amounts[each]))
        sure = np.zeros(self.counter.max(initial=0) + 1, "u8")
        np.add.at(sure, self.counter[self.acknowledged], amounts[self.acknowledged])
        odd = [each for each, total in totals.items() if (counter := self.counter[each]) in in_doubt
               and not is_a_sum(total - int(sure[counter]), in_doubt[counter])]
        return shown_by_reason(self.history, {"no sum of its adds": self.index[odd]})

    def audits(self, reads: Array) -> dict[int, int]:
        places = np.flatnonzero(reads & (self.calls["kind"] == AUDIT))
        return dict(zip(places.tolist(), self.calls["value"][places].tolist()))

    def violations(self, reads: Array, amounts: Array) -> list[str]:
        return (shown_by_reason(self.history, {"torn": self.torn})
                + self.wrong_reads(reads, amounts) + self.wrong_audits(self.audits(reads), amounts))


def wrong_counts(history: History, space: int) -> list[str]:
    calls = history.calls
    counters = Counters(history, (calls["space"] == space) & (may_apply(calls) | answered(calls)))
    return counters.violations(answered(counters.calls), counters.calls["value"])


def is_a_sum(total: int, terms: list[int]) -> bool:
    """Of some of the terms, each taken once. With too many to try, the bounds must do."""
    if len(terms) > MOST_IN_DOUBT:
        return True
    sums = np.zeros(1, "i8")
    for term in terms:
        sums = np.concatenate([sums, sums + term])
    return total in sums
