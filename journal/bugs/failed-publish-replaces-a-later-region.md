# A publish that had failed replaced a later region

**Found by.** Independent testing of the controllers.

**How it showed.** A publish timed out while its agent was paused, and the job closed. Another node made and wrote a region of that name. The agent
resumed, and the abandoned region replaced it.

**Cause.** As in [failed-delete-removes-a-later-region.md](failed-delete-removes-a-later-region.md). The agent's 6 s of retries also outlasted a
shorter timeout.

**Fix.** The same deadline, which now bounds the retries too. A publish or seal that took effect unheard used to give `FF_INVALID` when it was tried
again. It now succeeds.

**Test.** `APublishThatHasFailedSparesALaterRegion`, in tests/control/late_calls_test.cpp. It fails in a build with the fix's lines taken out.

**Cost.** Nothing more.
