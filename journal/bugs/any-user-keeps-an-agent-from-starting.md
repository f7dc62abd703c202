# Any user could keep an agent from starting

**Found by.** Independent testing of the operators' tools.

**How it showed.** Another user waited for a read lock on `run/agent-N.life`. After the agent's next stop every start failed.

**Cause.** The file was readable by all, and a read lock bars the agent's write lock. A local cluster's commands likewise locked the folder itself.

**Fix.** The file is private. One that an earlier release left open is replaced, since its readers may have it open already. Commands lock a private
file, `cluster.lock`. The units also set `StartLimitIntervalSec=0`, so that failed starts are not given up after 5 s; that was not run under systemd.

**Test.** `Folders.NoLockThatAnyUserCanTakeHoldsUpAStart`. It fails with the fix's lines reverted.

**Cost.** None.
