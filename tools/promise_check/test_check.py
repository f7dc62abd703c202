"""The checker must catch planted wrong histories, and pass right ones."""
import argparse
import functools
import itertools
import os
import random
import tempfile
import unittest
from pathlib import Path
from unittest import mock

import numpy as np

import host
import promises
from machine import Layout, Machine
from record import (AUDIT, CALL, CONTROL, COUNTERS, FRESH, HINTED, IN_BAG, LOST, OK, PENDING,
                    POOLED, READ, RESTORED, ROWS, SEALED, SHARED, SHARED_HIT, STATES, STATS,
                    STEPPED, STORED, TICK, TIMEOUT, TWINS, UNAVAILABLE, UNKNOWN, WORKER, WRITE,
                    Clock, History, Host, PagingRun)
from table_promises import TABLE_PROMISES

MS = 10**6
SKEWS_MS = [1000, 1070]  # Each host's clock, when the reference reads 0. Probes take 2 ms.
Call = tuple[int, ...]


def call(kind: int, value: int, start_ms: float, end_ms: float, status: int = OK, host: int = 0,
         space: int = SHARED, block: int = 0) -> Call:
    start, end = (int((ms + SKEWS_MS[host]) * MS) for ms in (start_ms, end_ms))
    return (start, 0 if status == PENDING else end, value, space, block, 1, kind, status, host)


def history(*calls: Call, faults: tuple[str, ...] = (), ending: tuple[int, str] = (0, ""),
            pages: int = 1) -> History:
    """The faults begin at 0. Host 0 has one run that pages, which ends at 100 ms."""
    hosts = []
    for number, skew in enumerate(SKEWS_MS):
        probes = np.array([(t + skew - 1, t, t + skew + 1) for t in range(0, 200, 50)]) * MS
        own = np.array([c for c in calls if c[-1] == number], STORED)
        hosts.append(Host(str(number), Clock(probes), [own], []))
    hosts[0].notes = [(SKEWS_MS[0] * MS, f"FAULT {fault}") for fault in faults]
    hosts[0].paging = [PagingRun("heap", 0, (SKEWS_MS[0] + 100) * MS, ending[0], pages, ending[1])]
    return History(hosts, 2000 * MS)


def has_an_order(calls: list[Call]) -> bool:
    """The definition, by trying every order."""
    def fits(order: tuple[Call, ...]) -> bool:
        value = 0
        for i, (start, _, got, _, _, _, kind, _, _) in enumerate(order):
            value = got if kind == WRITE else value
            if got != value or any(later[1] < start and later[7] == OK for later in order[i:]):
                return False
        return True
    return any(map(fits, itertools.permutations(calls)))


ONE = call(WRITE, 1, 0, 10)
TWO = call(WRITE, 2, 20, 30)
WRONG = {
    "stale read": [ONE, TWO, call(READ, 1, 31, 32)],
    "stale by a microsecond on one host": [ONE, TWO, call(READ, 1, 30.001, 32)],
    "stale on a host whose clock is ahead": [ONE, TWO, call(READ, 1, 35, 36, host=1)],
    "lost write": [ONE, call(AUDIT, 0, 90, 91, host=1)],
    "invented value": [ONE, call(READ, 9, 20, 21)],
    "read from the future": [call(READ, 2, 5, 6, host=1), TWO],
    "refused write applied": [call(WRITE, 1, 0, 10, TIMEOUT), call(READ, 1, 20, 21)],
    "new, then old": [ONE, call(WRITE, 2, 20, 90), call(READ, 2, 30, 31, host=1),
                      call(READ, 1, 40, 41)],
    "applied twice": [call(WRITE, 1, 0, 5, UNKNOWN), call(READ, 1, 10, 11), TWO,
                      call(READ, 1, 40, 41)],
}
RIGHT = {
    "fresh on a host whose clock is ahead": [ONE, call(READ, 1, 12, 13, host=1), TWO],
    "within the clocks' doubt": [ONE, TWO, call(READ, 1, 30.5, 32, host=1)],
    "unknown write applied late": [call(WRITE, 1, 0, 5, UNKNOWN), TWO, call(READ, 1, 40, 41)],
    "killed writer": [call(WRITE, 1, 0, 0, PENDING), call(READ, 0, 5, 6), call(READ, 1, 40, 41)],
}
counted = functools.partial(call, space=COUNTERS)
FIVE, DOUBTFUL = counted(WRITE, 5, 0, 10), counted(WRITE, 70, 0, 10, UNKNOWN)
WRONG_SUMS = {
    "lost": [FIVE, counted(READ, 0, 15, 16, host=1)],
    "stale by a microsecond on one host": [FIVE, counted(READ, 0, 10.001, 11)],
    "twice": [FIVE, counted(READ, 10, 20, 21)],
    "twice, behind one in doubt": [FIVE, DOUBTFUL, counted(AUDIT, 10, 20, 21)],
    "refused, yet added": [counted(WRITE, 5, 0, 10, TIMEOUT), counted(READ, 5, 20, 21)],
    "from the future": [counted(READ, 5, 0, 1, host=1), counted(WRITE, 5, 20, 30)],
    "undone": [DOUBTFUL, counted(READ, 70, 20, 21), counted(READ, 0, 30, 31, host=1)],
    "added to a neighbour": [FIVE, counted(READ, 5, 20, 21, block=16)],
    "torn": [FIVE, counted(READ, 2**64 - 1, 20, 21)],
}
RIGHT_SUMS = {
    "meanwhile": [FIVE, counted(READ, 0, 5, 6), counted(READ, 5, 7, 8, host=1)],
    "in doubt, and late": [DOUBTFUL, FIVE, counted(AUDIT, 5, 20, 21), counted(AUDIT, 75, 30, 31)],
    "beside a lost block": [counted(WRITE, 5, 0, 10, LOST), counted(READ, 5, 20, 21)],
    "two counters": [FIVE, counted(WRITE, 3, 0, 10, block=16), counted(READ, 5, 20, 21),
                     counted(READ, 3, 30, 31, block=16)],
}
row, state, restored = (functools.partial(call, space=each) for each in (STEPPED, STATES, RESTORED))
STEP, STEP_IN_DOUBT = row(WRITE, 3, 0, 10), row(WRITE, 7, 0, 10, UNKNOWN)
SAVED, CHANGED = restored(WRITE, 1, 0, 5), restored(WRITE, 2, 10, 15)
RESTORE = restored(WRITE, 1, 20, 30)


def pooled(total: int, *rows: int) -> list[Call]:
    entry = row(POOLED, total, 20, 21)
    return [*(row(IN_BAG, 0, 20, 21, block=each) for each in rows),
            (*entry[:5], len(rows), *entry[6:])]


# Each history of tables, with the one check that must fail.
TABLES = {
    "a step": ("", [STEP, row(AUDIT, 3, 20, 21), state(AUDIT, 9, 22, 23)]),
    "a step twice": ("steps", [STEP, row(READ, 6, 20, 21)]),
    "a state without its step": ("states", [STEP, state(READ, 0, 20, 21)]),
    "a state behind its row": ("states", [STEP_IN_DOUBT, row(READ, 7, 20, 21),
                                          state(READ, 0, 22, 23)]),
    "a state before its row": ("", [STEP_IN_DOUBT, state(READ, 0, 18, 19), row(READ, 7, 20, 21)]),
    "a step in the state alone": ("states", [STEP_IN_DOUBT, row(AUDIT, 0, 20, 21),
                                             state(AUDIT, 49, 22, 23)]),
    "sums": ("", [STEP, *pooled(6, 0, 0, 1), *pooled(0), *pooled(3, 1, 0)]),
    "a stale sum": ("pooled_lookups", [STEP, *pooled(0, 1, 0)]),
    "a sum behind a read": ("pooled_lookups", [STEP_IN_DOUBT, row(READ, 7, 12, 13), *pooled(0, 0)]),
    "a row summed twice": ("pooled_lookups", [STEP, *pooled(6, 0, 1)]),
    "half a step in a snapshot": ("snapshots", [STEP, row(TWINS, 3, 5, 21)]),
    "half a failed step in a snapshot": ("", [STEP_IN_DOUBT, row(TWINS, 7, 5, 21),
                                              state(TWINS, 49, 5, 21)]),
    "a restore": ("", [SAVED, CHANGED, RESTORE, restored(READ, 2, 25, 26),
                       restored(READ, 1, 27, 28), restored(READ, 1, 40, 41)]),
    "a row from before a restore": ("restores", [SAVED, CHANGED, RESTORE,
                                                 restored(READ, 2, 35, 36, host=1)]),
    "a saved row before its restore": ("restores", [SAVED, CHANGED, RESTORE,
                                                    restored(READ, 1, 16, 17)]),
    "a failed restore that replaces a write": (
        "restores", [restored(WRITE, 1, 0, 5, UNKNOWN), CHANGED, restored(READ, 1, 20, 21)]),
}


class CheckerTest(unittest.TestCase):
    def test_planted_histories(self) -> None:
        for name, calls in (WRONG | RIGHT).items():
            with self.subTest(name):
                self.assertEqual(bool(promises.linearizable(history(*calls))), name in WRONG)

    def test_planted_sums(self) -> None:
        for name, calls in (WRONG_SUMS | RIGHT_SUMS).items():
            with self.subTest(name):
                self.assertEqual(bool(promises.adds(history(*calls))), name in WRONG_SUMS)

    def test_each_wrong_history_of_tables_fails_its_own_check(self) -> None:
        for name, (check, calls) in TABLES.items():
            with self.subTest(name):
                failed = [each.__name__ for each in TABLE_PROMISES if each(history(*calls))]
                self.assertEqual(failed, check.split())

    def test_a_rolling_restart_fails_no_call(self) -> None:
        refused = call(READ, 0, 20_000, 22_000, TIMEOUT)
        run = history(refused, faults=("rolling_restart every server",))
        self.assertTrue(promises.failover(run))

    def test_a_lost_row_may_be_refused_but_is_never_zeros(self) -> None:
        def violated(*calls: Call) -> list[str]:
            run = history(call(WRITE, 1, 0, 10, space=ROWS), *calls, faults=("lose_two",))
            return [promise.__name__ for promise in promises.promises_for(run) if promise(run)]
        refusals = [call(READ, 0, 20, 21, LOST, space=ROWS), counted(WRITE, 2, 20, 21, LOST),
                    call(WRITE, 2, 20, 21, LOST, space=ROWS)]
        self.assertEqual(violated(*refusals), [])
        self.assertEqual(violated(*refusals, call(READ, 0, 30, 31, space=ROWS)), ["linearizable"])
        self.assertEqual(violated(), ["losses_ran"])

    def test_handles_must_outlive_their_agent(self) -> None:
        refused = call(READ, 0, 100, 101, UNAVAILABLE)
        for faults in (("bounce agent on a",), ("restart every agent",) * 2, ("none",)):
            self.assertTrue(promises.reattachment(history(refused, faults=faults)))
        in_doubt = call(WRITE, 1, 100, 101, UNKNOWN)
        self.assertFalse(promises.reattachment(history(in_doubt, faults=("bounce agent on a",))))
        self.assertTrue(promises.reattachment(history(in_doubt, faults=("restart agent on a",))))
        self.assertFalse(promises.reattachment(history(refused, faults=("kill agent on a",))))

    def test_workers_must_share_a_cache(self) -> None:
        ended = call(WORKER, 0, 0, 10)
        self.assertTrue(promises.workers(history(ended)))
        self.assertFalse(promises.workers(history(ended, call(SHARED_HIT, 0, 1, 1))))

    def test_agrees_with_the_definition(self) -> None:
        draw = random.Random(1)
        verdicts = set()
        for _ in range(1000):
            shapes = [(WRITE, value, draw.choice((OK, OK, UNKNOWN))) for value in (1, 2, 3)]
            shapes += [(READ, draw.randrange(4), OK) for _ in range(3)]
            calls = []
            for kind, value, status in shapes:
                start_ms = draw.randrange(8) * 10 + (20 if kind == READ else 0)
                calls.append(call(kind, value, start_ms, start_ms + draw.choice((5, 35)), status))
            verdict = has_an_order(calls)
            verdicts.add(verdict)
            self.assertEqual(not promises.linearizable(history(*calls)), verdict, calls)
        self.assertEqual(verdicts, {True, False})

    def test_fixed_content(self) -> None:
        for space, right in ((SEALED, 1), (FRESH, 0)):
            self.assertFalse(promises.fixed_content(history(call(READ, right, 0, 1, space=space))))
            self.assertTrue(promises.fixed_content(history(call(READ, 7, 0, 1, space=space))))

    def test_loss_and_recovery(self) -> None:
        self.assertTrue(promises.nothing_lost(history(call(READ, 0, 0, 1, LOST))))
        self.assertTrue(promises.recovery(history(ONE)))
        self.assertTrue(promises.recovery(history(ONE, call(AUDIT, 0, 20, 21, TIMEOUT))))
        self.assertFalse(promises.recovery(history(ONE, call(AUDIT, 1, 20, 21))))

    def test_a_hang_is_told_from_a_pause(self) -> None:
        running = [call(TICK, 0, ms, ms + 250) for ms in range(0, 5000, 250)]
        paused = [call(TICK, 0, 0, 250), call(TICK, 0, 250, 5000)]
        for status in (OK, PENDING):
            slow = call(READ, 0, 100, 4900, status)
            self.assertTrue(promises.deadlines(history(slow, *running)))
            self.assertFalse(promises.deadlines(history(slow, *paused)))

    def test_a_control_call_has_the_same_deadline(self) -> None:
        running = [call(TICK, 0, ms, ms + 250) for ms in range(0, 5000, 250)]
        self.assertFalse(promises.deadlines(history(call(CONTROL, 0, 0, 2900), *running)))
        self.assertTrue(promises.deadlines(history(call(CONTROL, 0, 0, 3500), *running)))

    def test_a_long_batch_gets_its_timeouts_and_no_more(self) -> None:
        running = [call(TICK, 0, ms, ms + 250) for ms in range(0, 6000, 250)]
        self.assertFalse(promises.deadlines(history(call(CALL, 0, 0, 4900, block=1), *running)))
        self.assertTrue(promises.deadlines(history(call(CALL, 0, 0, 5500, block=1), *running)))

    def test_one_servers_fault_fails_no_call(self) -> None:
        refused = call(READ, 0, 100, 2100, TIMEOUT)
        self.assertTrue(promises.failover(history(refused, faults=("cut server on a",))))
        for faults in (("cut agent on a",), ("cut server on a", "kill server on b")):
            self.assertFalse(promises.failover(history(refused, faults=faults)))

    def test_hints_must_arrive_after_the_last_fault(self) -> None:
        client = [TWO, call(STATS, 0, 0, 1)]
        self.assertTrue(promises.hints(history(*client, faults=("none",))))
        client.append(call(HINTED, 0, 20, 30))
        self.assertFalse(promises.hints(history(*client, faults=("none",))))

    def test_paging_may_end_only_with_a_cause_and_a_message(self) -> None:
        lost, agent = (135, "fairfetch: far memory is out of reach"), ("kill agent on a",)
        self.assertFalse(promises.paging(history(ONE)))
        self.assertFalse(promises.paging(history(ONE, faults=agent, ending=lost)))
        self.assertTrue(promises.paging(history(ONE, pages=0)))
        self.assertTrue(promises.paging(history(ONE, faults=("kill server on a",), ending=lost)))
        for ending in ((135, ""), (1, ""), (3, "page 7 is wrong"), (137, "it hung")):
            self.assertTrue(promises.paging(history(ONE, faults=agent, ending=ending)))

    def test_a_crowd_that_is_not_relayed_proves_nothing(self) -> None:
        crowded = history(ONE, faults=("kill server on a",))
        crowded.has_crowd = True
        for at_ms, is_void in ((9000, True), (100, False)):
            crowded.hosts[1].relayed = [((SKEWS_MS[1] + at_ms) * MS, 5)]
            self.assertEqual(bool(promises.relays_ran(crowded)), is_void)

    def test_a_fault_that_cannot_be_injected_voids_the_run(self) -> None:
        run = history(ONE, faults=("cut server on a",))
        self.assertFalse(promises.faults_ran(run))
        layout = Layout("a", ["a"], ["a"], ["a"], 1, 1, "mixed")
        play = argparse.Namespace(command="play", groups=["network"], seed=1, rounds=1)
        with tempfile.TemporaryDirectory() as empty, mock.patch.dict(os.environ, PATH=empty):
            with self.assertRaises(FileNotFoundError):  # There is no nft.
                host.act(Machine(layout, "a", Path(empty), Path(empty)), play)
            notes = Path(empty, "notes.txt").read_text().splitlines()
        run.notes += [(0, note.split(" ", 1)[1]) for note in notes]
        self.assertTrue(promises.faults_ran(run))

    def test_a_drifting_clock_is_refused(self) -> None:
        with self.assertRaises(ValueError):
            Clock(np.array([(0, 1, 2), (1000, 1101, 1002)]) * MS)


if __name__ == "__main__":
    unittest.main()
