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

**What remains.** A change that failed in doubt can still land later if its controller stopped between the check and the commit, nothing at all has
been committed since, and the caller could reach no other controller. It can't undo a later change to the catalog. The expected failure
`ACommitThatIsHeldUpIsVoidOnceItsCallHasFailed` holds the commit up on its way to etcd. The caller is told that the change may take effect, and etcd can't put a deadline on a commit.
