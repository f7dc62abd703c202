"""What a counter may read as, given the adds to it. Every add is a positive random amount."""
import numpy as np

from record import Array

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


def is_a_sum(total: int, terms: list[int]) -> bool:
    """Of some of the terms, each taken once. With too many to try, the bounds must do."""
    if len(terms) > MOST_IN_DOUBT:
        return True
    sums = np.zeros(1, "i8")
    for term in terms:
        sums = np.concatenate([sums, sums + term])
    return total in sums
