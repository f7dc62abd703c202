# A controller could count a record twice as it loaded etcd

**Found by.** Reading the code.

**How it showed.** Only in its test. The controller would have said that another program had changed etcd, until its next load.

**Cause.** A record that shrinks moves from its own key into a page. A load that reads one before that commit and the other after it has both, and the commit's edit took only one out of the digest.

**Fix.** An edit takes out both.

**Test.** `Records.OneThatMovesIntoAPageWhileTheyAreLoadedCountsOnce`.

**Cost.** None.
