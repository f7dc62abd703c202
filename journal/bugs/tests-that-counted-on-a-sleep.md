# Tests that counted on a sleep, or covered less than they seemed to

**Found by.** A reading of the tests, after CI had failed twice by chance.

| test | what was wrong | now |
|---|---|---|
| `AFailedBatchDoesNotWaitOutASecondTimeout` | One timing had to be under 1.9 timeouts. | The least of three must be, as for its new neighbours in `TimeoutsTest`. A second timeout would show in all three. |
| `TimeoutsTest.NoMore...AreUnderWay...` | They had been changed to sealed regions, since leases end while the agent is paused. Nothing covered writable ones. | `LongLeasesTest` has both for writable regions, under leases that have 4 s left. They first waited for 7 s, which never came once leases ended with the permit, after 4.8 s. |
| `test_up_starts_an_agent_that_was_stopping`, `test_an_agent_that_waits_for_a_write_as_it_stops...` | They slept for a write to be held up. If it came late, the second waited 600 s for an agent that had gone. | They wait until the block lies in the paused server's socket, and then until the agent has closed its admin port. |
| `test_a_put_that_a_restore_has_partly_undone_fails` | It slept for `put` to have written something. | It waits for the servers' used bytes to rise. |
| `GroupedTrialsFrom.Hold`, `Snapshots.ShowOneMoment...` | Under sanitizers they came near CTest's 300 s, which thus judged speed. | That limit, which is only there to end a hang, is 900 s. |
| Python files | A file that nobody listed never ran, and CTest hid every skip. | Files are found by their names, and each stage prints what it skipped. |

**Not mended.** `RestartTest.ASealThatMayHaveTakenEffectIsNotReportedAsRefused` accepts either outcome, so it doesn't fail by chance, but it often misses its case. A version that tried again with
delays of 0.3 to 9.6 s never got the seal to take effect in 48 runs of 72. So the delay isn't what decides. The guess that a controller drops the call of an agent that has died was wrong.
Perhaps the agent is held in an earlier call. The test needs a relay that holds the controller's reply.

**Cost.** Two more tests of about 3 s.
