# What testing found in the read path

This check was made apart from the work on the read path, on real daemons, on a 32-core virtual machine with a load average of 60 to 170.
The loads and the checker are kept outside the tree. No run read wrongly, lost an acknowledged write, crashed a daemon or showed one tenant another's bytes.

## What held

| promise | trial | outcome |
|---|---|---|
| Blocks and rows are linearizable under faults | The [earlier recorded load](independent-check.md), five seeds | 2.3 million events under 243 faults |
| So are reads of many regions, ranges, hints, futures and pins, across a job's processes | A new load with the same checker, eight seeds. Four jobs on two nodes read rows of 16 to 4,096 bytes, with caches of 2 to 16,384 blocks, while regions were written, grown, replaced and deleted. | 16 million rows and 2.7 million events under 267 faults. Forked workers were also killed 2,105 times and stopped 1,418 times. |
| A killed or stopped worker harms no other | The one of those runs that had no other fault | No call timed out, through 256 kills and 172 stops. |
| No call uses a right once it has been taken away | Six ways to read, during a revocation, a deletion, a replacement and a change of credential, pinned and not | Every call that began afterwards was refused, in all 14 cases. |
| Any shape reads as in NumPy | 1,425 random calls: rows of 1 to 200,000 bytes, up to 300,000 ids or 300 parts, and caches from one block | All agreed. |
| Garbage in a job's shared memory harms only that job | 96 jobs wrote over their own mappings while they read | Another tenant's 7,936 reads were right, and no daemon ended. |
| A write that is sent from the program's slot may time out | Twelve writers, with a timeout of 150 ms, beside servers that were paused in turn | No wrong or torn row in 2,235 calls, of which 1,074 ended unknown |

The new load decodes every row, but records only a sample, most of it from the rows that differ from the last finished write. To see whether that is enough, I let
a cached row outlive a write that came within two stamps of it. One run then showed 259 stale reads. Each job starts with long rows and goes on to short ones,
which should make its index grow, but I did not confirm that it did.

## What broke

**Many writers timed out with no fault.** 768 threads on one node each wrote 2 MiB over a path of 4 Gb/s. In three runs, 292 to 498 of the calls gave `FF_WRITE_UNKNOWN`
after their 40 s, where aca604e finished in 29 s. I first suspected the servers' rate control, but its limit was above the path's rate, and the sockets were empty.
A profile showed 80% of the agent's time in two walks over all pending writes, made every 5 ms to find deadlines and parts to send again. They were a third of aca604e's time too.
The agent now keeps the deadlines in order, and a set of the writes that have something to send again. The trial then passed twice, in 13 and 14 s, and aca604e took 27 s beside the first.
No test in the tree guards this, since only time shows it.

**Polled futures failed.** A poll began its read, which took one of the job's 5,120 desks until the prefetch thread came to it. Of 20,000 futures that were each polled once, 5,354 gave `FF_LIMIT`.
A look now begins a read only while fewer than 64 of the process's are under way. Never beginning one would be simpler, but a program that only polls would then wait for ever behind two reads that are stuck.
For the same reason, a read that has seen no other end for a whole timeout becomes demand. `test_more_futures_than_a_job_has_desks_may_be_polled` failed without this.

**A pin gave the wrong error.** If a region was deleted while the agent was away, `ff_pin` gave `FF_INVALID`, "the region is not open". It now gives `FF_NOT_FOUND`, as reads do.

## A reproduction that no longer applies

One took servers to their memory limit by reading unwritten blocks, which now takes no memory, so it could not be set up. With a write before each read, it passed.
`AtALimit.AServerThatIsShortAnswersItsOperatorAndSaves` does the same in the tree.
