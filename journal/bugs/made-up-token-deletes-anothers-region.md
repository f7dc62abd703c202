# A made-up token deleted another tenant's private region

**Found by.** Independent testing of the controllers and the catalog.

**How it showed.** A tenant edited its token to name the node's next job, had a create fail, and detached. Another tenant's new job got that name, and
lost its region.

**Cause.** A job's name was two counters, which can be guessed, and which go back when a cluster is restored. The end of a job ignored the tenant.

**Fix.** A name has 64 random bits as well, in the token and in each region's record. A made-up or outdated token names a job of its own, which owns
nothing. Regions are no longer deleted by their job's name at all: see
[private-region-lost-when-reattach-is-cut-short.md](private-region-lost-when-reattach-is-cut-short.md). Refusing numbers not yet issued was proposed,
but does nothing for a restored cluster.

**Test.** `ATokenWithAnotherJobsNumbersIsNotThatJobs`, in tests/client/job_lives_test.cpp. It fails on the commit before 626f8f8.

**Cost.** A token has one more field, so those of the release before are refused. A token only ever lasted as long as its handle.
