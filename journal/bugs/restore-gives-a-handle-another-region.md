# After a restore, an open handle read and wrote another region

**Found by.** Independent testing of backup and restore.

**How it showed.** A program kept a region open while the cluster's folder was put back to an earlier backup. The next region got the same id, and the
handle came back on that one.

**Cause.** The handle named its region by a counter, which a restore turns back.

**Fix.** It is reopened by [id and key](grantee-reopens-version-from-before-its-grant.md). That alone is not enough: reads and writes carry only the
id, so the refused handle would work again once the job opened the new region. A refused handle therefore uses id 0, which no region has.

**Test.** `AHandleNeverReachesTheRegionThatHasItsIdAfterARestore`, in tests/control/cut_off_test.cpp. It fails in a build where a refused handle keeps
its id.

**Cost.** Nothing more.
