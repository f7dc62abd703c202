# A dying agent passed for its successor

**Found by.** One failure of `LateCallTest.ADeleteWhoseAgentIsKilledDoesNotReturnWhileAControllerMayHaveIt`, at a load of 90 on 32 cores. It passed four times afterwards.

**How it showed.** An `ff_delete` whose agent was killed failed in doubt after 0.1 s. It must wait until no controller can take the call up any more, or it could delete what its caller makes next.

**Cause.** The library ended that wait once the next agent had started, and took any listener on the socket for that. The kernel closes a killed process's descriptors in turn, so the dying agent's
listener can outlast the job's connection. That this is what happened in the one failure is inferred: holding the listener open gives the same failure every time.

**Fix.** A successor is a new socket file, which an agent makes only once it has registered.

**Test.** `LateCallTest.NorDoesItTakeTheDyingAgentsListenerForASuccessor` takes a copy of the listener before the kill. It fails without the fix.

**Cost.** One more `stat` for each connection.
