# A controller that had hung granted a revoked region again

**Found by.** Independent testing of the controllers.

**How it showed.** One of three controllers hung with a `region grant` in hand, and the command succeeded at the next. The operator revoked the grant.
The controller resumed, and granted it again.

**Cause.** catalog.h claimed that every operation may be repeated however late. That held only for those that name an id. A call that waited in the
ledger's queue had no end.

**Fix.** A caller says how long it will wait, counted from the daemon's challenge, so no two clocks are compared (7748a49). The controller checks that
inside the decision, after it has read etcd. A pause between the check and the commit is covered by the commit's condition: the caller's retry, or any
later change, rewrites the head first. A caller whose connection is cut waits until its copy has expired before it tries elsewhere. If the whole call
fails in doubt, nothing may have rewritten the head, so the caller asks for an empty commit (`/settle`): at once if a controller is untried, and an
agent again every second.

**Test.** `AControllerChangesNothingForACallThatHasExpired` and `AChangeWithNoAnswerHasExpiredAndIsSettledElsewhere`, in
tests/control/late_calls_test.cpp, fail in a build with the fix's lines taken out. `SettlingVoidsACommitThatWasHeldUp` plays the paused controller's
commit itself.

**Cost.** A change whose controller dies in mid-call takes up to 1.5 s more. Reads go on to the next at once.

**Considered, and not built.** A check on arrival misses the queue. An etcd lease as the commit's own deadline is coarse, and is renewed at each
election. A commit for every read would close the last gap, but nothing could be opened while etcd is full, and no backup would stay good.

**A commit that is held up.** A change that failed in doubt could still land later if its controller stopped between the check and the commit, nothing at all was committed
since, and the caller could reach no other controller. An operator could list the grants, see that it had not happened, and have it happen afterwards.

Such a change now takes two commits. The first only *announces* it, and the second is on condition of that head. A controller that finds an announcement waits up to 100 ms for the head to change, and otherwise makes an empty commit,
before it answers anything. So only the reads that could be wrong pay for a commit, and a backup stays good. `ACommitThatIsHeldUpIsVoidOnceTheCatalogIsSeenWithoutIt` fails without the announcement.
The cost is one more commit for each publish, delete, grant, drain and change of a tenant, so etcd must be twice as quick to finish one within a call's time. A failover waits up to 100 ms for a controller that died in between.

**A full etcd** takes no empty commit, so reads went on there without one, and the change could land once there was room. But it takes deletions. An announcement now leaves a copy of its head under `~next`,
the change is on condition of that copy, and a reader that finds etcd full deletes it, on condition of the head. Whatever rewrites the head deletes the copy too, `fairfetch adopt` included, so one condition is enough.
A change that is refused twice at one head has lost its guard, so its controller makes an empty commit and announces it again.

| option | why not |
|---|---|
| Refuse reads while an announcement stands | etcd often fills between the two commits, since the second is the larger. Nothing could then be opened. |
| Delete `announcement` itself | It is a record, so the head's digest would show another program's deletion. |
| Delete the announcement's entry in the log | Every controller that is behind would have to read all of etcd again. |

The deletion raises etcd's revision without a commit, which the compactor would take for another program's write, and so compact nothing for an hour just after etcd was full. A controller that withdraws an announcement therefore counts such writes afresh.
One that starts later still pauses for that hour, unless the operator has compacted etcd, as the error advises.
It costs one more key in both commits, and one more request for each batch of reads while etcd is full and an announcement stands.
`ACommitThatIsHeldUpIsVoidOnceAFullEtcdIsSeenWithoutIt` failed before, and spec/announcements.pml fails without each of three rules.

**What remains.** The commit can still land after its call has failed if no controller has read etcd since: the expected failure `ACommitThatIsHeldUpIsVoidOnceItsCallHasFailed`. No user can tell that from a commit that landed at once and whose answer was lost, which
"may have taken effect" allows. Nor can it be closed. Some message to etcd makes the change, and the caller and its controller can be cut off from then on. The caller must give up in the end, and etcd acts alike whenever the message arrives, unless its
condition has changed. Only a clock in etcd could change that unasked. Its leases are the only one, and each election renews them, so they bound nothing.
