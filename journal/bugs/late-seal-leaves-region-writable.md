# A late seal left its region writable

**Found by.** Independent testing of the core.

**How it showed.** A seal timed out at a stalled controller. The agent restarted, and the job's handle came back writable. The controller then
committed the seal, and writes to the sealed region succeeded.

**Cause.** Only the old agent knew that loading had ended, and a publish was taken from an agent that had been replaced.

**Fix.** The seal expires, as in [hung-controller-undoes-a-revocation.md](hung-controller-undoes-a-revocation.md). Every change from an agent also
names its start, and only the node's latest is served. A seal that is decided before the new agent registers either commits first, so that the handle
comes back sealed, or is voided by that commit.

**Test.** `AnAgentThatHasBeenReplacedSealsAndDeletesNothing`, in tests/control/late_calls_test.cpp. It fails in a build with the fix's lines taken
out.

**Cost.** Nothing more.
