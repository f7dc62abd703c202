# Patient tests, timed tests, and a shorter CI

**Problem.** Four CI runs of eight failed, each for one test that fails now and then, and a run took 37 minutes on 32 cores. Six tests in ten ran on daemons that
suspect a server after 300 ms (1.2 s in Python), beside 32 compilers. At that size one failure in 3,700 executions fails half of the runs, so mending tests singly had not worked.

## Who gets real timers

A test's cluster is patient unless the test is marked as timed. The one mark chooses the timers and gives CTest's label, so the two can't disagree.

| option | outcome |
|---|---|
| Patient timers for every test, with expiries as events | Not tried. About 500 tests make a fault, and each would have had to be replaced and checked. |
| A fixture or a suite's name for timed tests | Most files mix both kinds, and the README and the planted bugs name tests. Hundreds would have been renamed. |
| A list of timed tests in CMake | A new test would be left off it. |
| A macro that registers the test, and that CTest finds in the source | Chosen. No name changes. |

The danger is a fault test that forgets its mark. Its paused server would never be suspected, and it would pass without a failover. So the fixtures fail an unmarked test that stops
or pauses a daemon. They can't see a bare `kill()`, or a `LocalCluster` that a test makes for itself. The existing tests were therefore sorted by a search of each body and its helpers for signals, sleeps, clocks and short
timeouts, and the rest were read by name. Any doubt counted as timed. That made 551 of 1,846 timed in the release build, which is far more than the few that were hoped for.

Patience is the existing `slowdown`, at 50. A minute to suspect would also have needed a lease of 100 s and a heartbeat of 10 s, or a new option that only tests use. `kPermitNs` stayed a constant:
a permit that lapses in a stall is renewed afterwards, and calls wait for that. The cost is that whatever follows a heartbeat is slow. A `sync` takes seconds, so one test that syncs a hundred times is marked as timed.
A wrong guess was that patience had made `test_fsspec_folders.py` slow. 32 of its cases took 79 s with either timing, and 73 s with the cluster in memory.

| trial, on 32 cores with a load of 30 to 90 | result |
|---|---|
| The 249 patient tests of the client, control, local, mapping and Python folders | All passed. |
| Those under `tests/stall.py 1`, the C++ ones four times each | Two failed, neither because of patience. One metric had no help text, and one test compared two rising counters in the wrong order. |
| The 165 patient C++ tests of the client and control folders, with one stop of 10 s in the first second | All passed. 109 lasted long enough to be stopped. |
| The 507 timed tests under ASan, ten at once | All passed or were skipped. They took 5,100 s in all, and 46 CPU minutes: 0.55 cores for each. |

So timed tests mostly wait. Those of all three builds share one queue, with two tests for every three cores and no compiler beside them.

## Compiling in batches

The sanitized builds compile up to about 14 files of a folder as one unit. That replaces the precompiled headers, which an earlier measurement had found to save nothing (126 CPU seconds without them and 132 with, for 16 files that take 40 as one unit).

CMake's own batches take the files in order, so a new file shifts every later batch, and can make two unrelated files clash. Here a hash of a file's name chooses its batch, and the number of batches is
a power of two, so growth only splits them. A fifth of the 106 batches had clashing names, nearly all of constants. Three were functions that another file overloaded or hid, and the compiler refused each.

From nothing, on the same busy machine, ASan took 78 CPU minutes and TSan 37. One batch of tests took 302 s by itself, so tests now go in batches of half the size.
GCC's `-Wmaybe-uninitialized` fired inside `std::jthread` in one batch, since it depends on what is inlined. It is off in batches, as is `-Wshadow`, and the release build keeps both.

## The order of the steps

The release build comes first. Its patient tests and the frameworks' then run beside the sanitized builds, and the sanitized patient tests beside the linters and the checks. The timed tests and the whole programs come last.
Starting everything at once would gain nothing, since the compilers already fill the cores, and would need three times the memory.

No whole run on an idle machine has been timed. The parts add up to about 25 minutes on 32 cores, of which the timed tests take 9. Moving fault tests to the simulator is what would shorten it further.
