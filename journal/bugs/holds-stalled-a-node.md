# A node's replaced versions stalled all of its openings

**Found by.** Independent testing of the limits and of names.

**How it showed.** Closing a job with 4,000 replaced versions took a minute. After 150 programs with 200 had ended, other tenants' openings took seconds each for minutes. After an agent's restart, half of 900 readers of one replaced table failed. With etcd full, a worker couldn't join if it had inherited a replaced version. And past 116,000 granted regions on a node, a revocation stopped them all for good.

**Cause.** Each close of a replaced version, and each process that came with one, committed the node's whole record of holds. They did so one after another, in a queue that every opening joined. The question about suspended regions went in one call, which outgrew what an admin port takes.

**Fix.** All who ask for a commit while one is under way share the next, so nobody waits for more than two. An ended process, `ff_detach` and `Job.close` release all their versions and then wait once. A version that every record since the last stored one has listed opens even if the next can't be stored. The sweep pauses for openings every 2 ms. Suspended regions are asked about 2,048 at a time.

**Test.** `NodeHolds.OpeningsThatComeDuringACommitShareTheNext`, `NodeHolds.AStoredVersionOpensThoughEtcdIsFull` and `test_many_holds.py`. The pages have no test of their own, since the fault needs 116,000 regions.

**Cost.** A job that had a sealed region open makes one more call to its agent as it ends. A program that closes replaced versions one by one still waits for a commit each time, since their room is free when a close returns.
