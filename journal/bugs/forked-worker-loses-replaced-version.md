# A forked worker lost the version that it had inherited

**Found by.** Independent testing of the client library.

**How it showed.** A worker had called `ff_inherit` and not yet read. Its parent replaced a sealed region and closed the old one, and the worker got
`FF_NOT_FOUND`.

**Cause.** A worker joins at its first call, and held nothing until then.

**Fix.** The agent hands each process an empty file, one for each tenant, which stays open in children. `ff_inherit` locks a byte of it for each
sealed region. At a close the agent looks at that byte, and if it is locked keeps the version, and looks again each second. The kernel ends the lock
with the worker. A mapping keeps it rather than a descriptor, since children often close all of those.

**Test.** tests/client/child_locks_test.cpp. Its first two tests fail at dae699d. The others guard a child that does not inherit, and one that has closed
its descriptors.

**Cost.** `ff_inherit` makes a few system calls for each sealed handle. Python inherits in every forked child, so an idle one now keeps the room of
replaced versions until it closes them or ends.

**Passed over.** Joining in `ff_inherit` without waiting still races with the parent's close, and would make each child of a Python program take a
place and keep its dead parent's job. A file for the whole node would let one tenant hold another's versions.

**Across a restart.** At first the file was in memory, so the agent's next start did not know it, and let the version go after `reap_after_ms`. It is now in the folder
`heirs`. A worker of any user must be able to open it anew through its descriptor, so the file is readable by all and the folder by none. The node's record names the file while
heirs hold a version. If it is then deleted and the agent restarts, nothing can show that they have ended, and the version stays until it is deleted by id.
`AWorkerKeepsAVersionAcrossTheAgentsRestart` was an expected failure, and `AWorkerKeepsAVersionWhenItsRollIsLost` is new.

A worker whose parent closes before `ff_inherit` has run holds nothing yet, as the manual says.
