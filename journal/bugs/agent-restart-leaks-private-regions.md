# A worker that was killed after an agent's restart left its region behind

**Found by.** Independent testing of the controllers and the catalog.

**How it showed.** The worker had made no call since the restart. Its private region kept its room and quota as long as any process of the job lived.

**Cause.** A new agent ended only whole jobs.

**Fix.** Each region is judged by its own lock: see
[private-region-lost-when-reattach-is-cut-short.md](private-region-lost-when-reattach-is-cut-short.md). That also finds the discards that an agent
still had queued when it stopped, and a hidden region that was made twice across a crash.

**Test.** `AWorkersRegionGoesWithItAfterARestartWhileItsJobLives`, in tests/client/job_lives_test.cpp. It fails on the commit before 626f8f8.

**Cost.** None.
