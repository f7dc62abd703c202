# A dying agent passed for its successor

**Found by.** One failure of `LateCallTest.ADeleteWhoseAgentIsKilledDoesNotReturnWhileAControllerMayHaveIt`, at a load of 90 on 32 cores. It passed four times afterwards.

**How it showed.** An `ff_delete` whose agent was killed failed in doubt after 0.1 s. It must wait until no controller can take the call up any more, or it could delete what its caller makes next.

**Cause.** The library ended that wait once the next agent had started, and took any listener on the socket for that. The kernel closes a killed process's descriptors in turn, so the dying agent's
listener can outlast the job's connection. The flaw was old, but showed only once the agent opened its listener earlier, so that it closed last: 6 of 40 kills, against 0 of 40 at 6823144.

**Fix.** A successor is a new socket file, which an agent makes only once it has registered. Then 0 of 40 calls returned early.

**Test.** `LateCallTest.ADeleteDoesNotTakeADyingAgentsListenerForItsSuccessor` takes a copy of the listener before the kill. It fails without the fix.

**Cost.** One more `stat` for each connection.
