# The cases that no system could serve rightly

**The problem.** Release 0.4.0 listed 34 ways to lose data or get a wrong answer, with no distinction between bugs that had a fix and cases that have none.
A reader could not tell which to expect mended, and each review tried the same remedies again.

**The rule.** A case leaves the list of bugs only with a proof of this form. There are two histories, B (the bad case) and G (one that must be served).
Everything that the deciding process can read is the same in both, so it acts alike in both, and the act that G needs is wrong in B.
It then becomes an assumption in [guarantees.md](../docs/reference/guarantees.md#what-is-assumed), and keeps its test, which shows that the case is still as described.
Calling a case rare, or saying that other systems have it too, is not enough. That would have removed 21 of the 34 with no code.

## What each assumption protects against

| assumption | otherwise |
|---|---|
| Each host's `CLOCK_BOOTTIME` runs within 1% of real time. Clocks need not agree, and time namespaces and steps of the wall clock do no harm. | On a virtual machine whose clock stood still while it was frozen, a program can read a stale block for up to one lease. Restart its daemons and programs instead of resuming it. |
| A restore leaves a witness: the [backup](../docs/operate/repair.md#backups) was of a stopped cluster, and some server that held a copy, and has run since, is neither restored, emptied nor forgotten. | Nothing shows that there were later writes, so the cluster serves the backup. With every host restored, that is how a restore is meant to work. |
| No node's file system is rolled back under running programs. | If its agent also gets a new `/dev/shm`, a private region can lose the writes of a worker that has ended. |
| Servers that still run are not both replaced and forgotten. | If most are cut off with a node, and exact images of their machines are started elsewhere, or they and its agent all are, that node gets stale reads and loses its writes. An exact image of a node whose agent is cut off, paused or stopped passes for its reboot, which frees its programs' private regions and replaced versions. |
| No exact copy of a stopped cluster is started at the same addresses, on the same etcd. | It passes for the cluster after a move, and takes its records. The original's shards then read as lost, and `status` says how to get them back. |
| An unprivileged program leaves a [mapping](../docs/guide/paging.md) to the library. | After its own guard pages, `vmsplice` or `MADV_DOFORK`, or a move of those pages, it can read other bytes there. Outside `run`, so can any program that advises them through io_uring, which no filter sees. |

## A clock that stands still

`FrozenClockTest.AProgramReadsNothingStale`. The program's library decides, at a hit on a writable block whose lease has time left by its clock.

- G: nothing is frozen, and nobody writes. The hit must be served with no message, or nothing cached or prefetched is of use.
- B: the machine and its clocks are frozen just before the read. The lease ends at the servers, and a write is acknowledged. It must be, or a dead node would stop writes for ever.

The machine's memory and clocks are the same in both, and no message has come. [The signs that were considered](bugs/frozen-clock-gives-a-stale-read.md) all need the hypervisor to leave a trace.

## Exact images of machines that still run

`Successors.ACutOffServerServesNothingOnceACloneOfItsHostHasItsId` and `NorIfItsReadersAgentIsStartedElsewhereToo`. The controllers and the new daemons decide whether to take writes.

- G: most servers and a node lose power. The servers start again, the operator forgets what they held, and the node stays off. Writes must succeed again.
- B: those machines are only cut off together, and the servers start from exact images of them. The operator says the same.

In the second test the machines are destroyed in G, and the servers and the node's agent start afresh elsewhere.
No message crosses the cut, and an exact image has every byte of its machine, so the reachable side reads the same in G and in B.
The cut-off side reads the same as in a third history, in which only the controllers are down, and in which open regions are promised to go on.
So both sides serve. In each test the operator has also said, by `forget`, that a running server is gone for good.

The proof needs the cut. An image of a node's machine that is started while the first is still heard can be told from a reboot, since the first agent goes on speaking.
So that case was a bug, and [is fixed](bugs/a-second-host-took-programs-for-ended.md).

## A commit that is held up

`LateCallTest.ACommitThatIsHeldUpIsVoidOnceItsCallHasFailed`. etcd decides, when a controller's commit arrives.

- G: the commit arrives at once, and must be applied.
- B: it arrives after the caller has given up, while the caller and every controller were cut off from etcd. The caller must give up in the end.

etcd has had the same messages in both, and it can make no commit depend on the time: each election renews its leases.
No client can tell B from a commit that landed at once and whose answer was lost, since any read of the catalog [voids a commit that is held up](bugs/hung-controller-undoes-a-revocation.md).
So the history is linearizable, and the error already says that the change may have taken effect.

The proof needs an etcd that takes commits. While it was full, reads went on and voided nothing, which was a bug. A full etcd still takes deletions, so the commit now depends on a key that a reader deletes.

## A node's file system that is rolled back under its programs

`OldState.ARestoreShowsAProgramNoOldBytesIfItsFileSystemWasRolledBack`. An agent with a new `/dev/shm` decides, after a full stop, whether its node's private regions stay.

- G: the cluster was stopped and started once, and the agent is in a new container. A worker has ended without writing. The idle program's regions are promised to outlive that.
- B: in between, the cluster ran, a worker wrote and ended, and then every host's disk was rolled back, times of change included.

Every record of the write is gone, and the program has not run since before the backup, so its memory is the same too.
A program that did make a call in between could notice, which would narrow the case and not end it. That was not built.

Release 0.9.0 [ends this case](bugs/a-rolled-back-disk-undid-private-writes.md) by refusing in G too, so it is an assumption no more.

## An exact copy of a cluster, at its addresses

`OldState.StatusSaysWhenEtcdHasGoneOnWithoutEverySave`. The controllers decide, when servers start from the last saves.

- G: the stopped cluster's folders were moved to other disks. It must start, and its records in etcd go on with it.
- B: they were copied, and the copy starts first.

The original is stopped, so it sends nothing, and both start from the same bytes. When the original starts later, its saves are older than the records.
The servers keep them and serve nothing of them, and `status` says how to get the shards back. So the result is an error, and never an old byte.
That holds even if the copy wrote nothing, as in the test, since only the copy's servers could say so.

## Calls on a mapping that Linux reports to nobody

This is no longer an assumption. [Three of its four cases are fixed](bugs/unfiltered-calls-on-a-mapping.md), and the last is a known issue.

`test_a_call_that_no_filter_sees_is_followed_on_a_mapping`. The pager decides what to put into a page at a fault.

- G: the page was evicted, and the program has done nothing since. It needs its bytes.
- B: the program has put a guard on it and removed that. It needs zeros.

The page's entry is empty in both, and no event was sent. The same goes for a pipe's reference after `vmsplice`, and for a fork after `MADV_DOFORK`.
Only a filter can refuse those calls beforehand, and Linux gives an unprivileged process one only if all its descendants lose `sudo`.
So this proof is of what Linux offers today, and [four ways around it](bugs/unfiltered-calls-on-a-mapping.md) were tried.

It is the weakest of the seven, in two ways. The library could refuse such a mapping, or set `no_new_privs`, so the case is a choice between harms. And newer kernels leave a trace:
on Linux 7.3, `/proc/PID/smaps` shows `gu` for a mapping that has ever had a guard, and it has always shown `MADV_DOFORK` as the loss of `dc`. Neither says which pages, or when.
A pager could end the program on such a sign, but would have to read that file before every fill, and the call could still come between the two.

## Three that stay on the list of bugs

They can be observed, or lie within what is promised, so they are not assumptions.

| case | what was tried | why it stays open |
|---|---|---|
| [A stray write](bugs/stray-write-spoils-a-jobs-cache.md) spoils a job's cache where there are no protection keys. | `pwrite` (2 µs a store, against 0.1 to 0.7), `mprotect` (6 to 9 µs), a checksum at each hit (up to twice a hit's time). | None covers the tables that say where rows lie, and rows of 8 bytes that are pinned. |
| [A tenant lies](bugs/tenants-report-their-own-uses.md) about its uses of prefetches. | A bound of one use for each block, which holds. | One that reads and discards sends the same calls, and is due its whole weight. No data is wrong. |
| [A flipped bit and the other copy's loss](bugs/flip-just-before-a-loss.md) lose a block. | Correcting one bit by the checksum, which let 145 of 10 million flips of three bits through. | It would trade an error for a wrong answer. A third copy would end it. |
