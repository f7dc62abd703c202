# A late end of a job deleted the region of a worker that had joined it since

**Found by.** Independent testing of the controllers and the catalog.

**How it showed.** A create failed while the controller was away, and the job's last process detached. A worker joined by token and wrote a private
region, which was deleted a second later.

**Cause.** The queued end of the job was tried again without another look at the roll, and took every hidden region with that job's name.

**Fix.** After a create in doubt, the agent voids any late commit, lists the node's hidden regions, and discards by id those that no process has
locked. A job's regions are passed over while it has a create under way. What a failed create left now goes at once, not with its job. See
[private-region-lost-when-reattach-is-cut-short.md](private-region-lost-when-reattach-is-cut-short.md).

**Test.** `NodeClaims.WhatACreateWithNoAnswerLeftGoesAndNothingElseOfItsJob`. It uses the new interface, so I did not see it fail on the old code. The
reproduction passes.

**Cost.** One empty commit after a failed create.
