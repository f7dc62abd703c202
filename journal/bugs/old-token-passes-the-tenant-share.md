# An old token got a tenant more than its share

**Found by.** Independent testing of the controllers and the catalog.

**How it showed.** A tenant joined by the token of a job that had ended before the agent's last start, and took all the cache that was left.

**Cause.** Any older start in a token counted as returning, for ever, and was judged as if its tenant had come first.

**Fix.** Room is kept for the processes that live ([newcomer-locks-out-job-after-agent-restart.md](newcomer-locks-out-job-after-agent-restart.md)),
and any other is a newcomer. The old rule holds only for `reap_after_ms` after a start that found no records.

**Test.** `TheTokenOfAJobThatHasEndedGetsNoMoreThanANewJob`, in tests/client/job_lives_test.cpp. It fails on the commit before 626f8f8.

**Cost.** None.
