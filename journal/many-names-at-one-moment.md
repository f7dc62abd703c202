# Giving many regions their names at one moment

**Problem.** A snapshot's tables got their names one by one, so a failure could leave some of them, or half of two checkpoints.

| way | verdict |
|---|---|
| One edit | An edit has at most 50 records, so 24 tables. Not built. |
| A batch of its own in the ledger, which fails if it doesn't fit in one commit | Tried earlier. It took 1,000 tables with short names and refused 1,300. A name of 700 bytes takes one of a commit's 128 keys. |
| A recorded intent | Chosen. It has no limit but the regions that a process may have open. |

One decision checks that every region can be published, and commits only their ids. That is the moment. A controller that finds an intent publishes its regions, in as many commits as
they need, before it decides or answers anything else. Nothing can come between the check and those steps, so none of them can be refused, and any controller can finish what another began.

**Cost.** Steps that fit share the intent's commit. Other calls, and new maps, wait while the records follow: a commit for each 12 tables at worst, when the longest names replace others.
If etcd fills up between the intent and its last step, names can't be looked up until it has room again.

**Test.** `PublishAllTest`.
