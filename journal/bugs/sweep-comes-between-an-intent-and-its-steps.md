# A renaming deleted open versions when another controller looked on

**Found by** independent testing of [the fix for many open versions](many-open-versions-stop-a-rename.md).

**How it showed.** With three controllers and no fault, six names with 110 open versions each were renamed 60 times. Three lost 14 versions each, whose handles gave `FF_NOT_FOUND`.

**Cause.** A controller finished any intent, and then waited for an announced commit, which reads etcd again. If that commit recorded an intent, it decided in the middle of it.
Its sweep took the versions that had yet to move for a deleted name's. A lookup could have seen half of a snapshot's names in the same way. `spec/intents.pml` has the right rule, and the ledger did not follow it.

**Fix.** The intent is finished after the last read.

**Test.** `RepeatsTest.NoVersionIsSweptIfAnIntentLandsWhileItsAnnouncementIsOutwaited`, which failed before.

**Cost.** None.
