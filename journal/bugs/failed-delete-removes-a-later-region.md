# A delete that had failed removed a later region

**Found by.** Independent testing of the controllers.

**How it showed.** A delete timed out while its agent was paused. Another node stored a new region of that name. The agent resumed, and deleted it.

**Cause.** The call waited in the agent's socket with no deadline, and its name was resolved when it was served.

**Fix.** Each call carries the program's deadline, converted to the agent's clock through the beacon, since the two may be in different time
namespaces. The agent refuses a create, publish or delete that has under 100 ms left, or whose process has hung up, and passes the rest of the time on
to the controller (7748a49). Closes never expire.

**Test.** `ADeleteThatHasFailedSparesALaterRegion`, in tests/control/late_calls_test.cpp. It fails in a build with the fix's lines taken out.

**Cost.** One `timerfd_gettime` for each call on the agent's socket. A call with a timeout of 1 s now has 0.9 s for the controllers.

**A gap in the first fix.** A delete or create whose agent was killed returned at once, while a controller could still have its copy. It now waits for
the next agent, whose start ends the copy, or for its own deadline, as other calls do. This was found by reading.
`ADeleteWhoseAgentIsKilledDoesNotReturnWhileAControllerMayHaveIt` failed before that.
