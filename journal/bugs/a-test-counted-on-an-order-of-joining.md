# A test counted on the order in which servers join

**Found by.** Running the tests of the control plane while one process at a time was stopped for up to 0.25 s.

**How it showed.** `AServerIsNotDrainedWhileItsSaveHasBlocksToGiveBack` waited in vain for server 0 to keep its save.

**Cause.** Two servers start without their disks. Usually both are forgotten together. In 2 runs of 17 server 0 was admitted first, so server 1 had the last copy, and only its save was needed.

**Fix.** The test drains a server that was forgotten. It passes in both orders, and fails if a server does not report its save.

**Cost.** None.
