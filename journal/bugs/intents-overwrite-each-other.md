# Snapshots that were taken together never got their names

**Found by.** Independent testing of the catalog's fixes.

**How it showed.** Eight jobs took snapshots of their own tables at the same time, with no fault. Of 200 that returned, 117 didn't exist.

**Cause.** The ledger carries out an intent before each batch of calls, but went on with a batch in which one was recorded. There is one key for the intent, so the next call overwrote it, and both succeeded.

**Fix.** A new intent's steps follow it at once, in its own batch as far as they fit, and no call is decided in between.

**Test.** `PublishAllTest.IntentsThatComeTogetherAreAllCarriedOut`.

**Cost.** None. A first fix ended the batch with the intent, and 150 snapshots at once then took 3 s, against 1 s, on a busy machine.
