# A test's child hung inside the thread sanitizer

**Found by.** One run of the tests under the thread sanitizer.

**How it showed.** The child in `ReadingsTest.AReadingMayOutliveItsJobAndBeFreedInAChild` spun for over nine minutes.

**Cause.** A debugger showed it in an allocation, waiting for the lock of the sanitizer's `traceAllocator`, with no other thread. GCC 12's sanitizer lets a fork copy the locks of its store of stacks while they are held.
Any test that forks beside a busy thread could meet that, and about twenty files of tests fork.

**Fix.** The `tsan` preset uses Clang 22, which the linter already needs. A small program shows the difference. One thread allocates from ever new call stacks while another forks 40 children that allocate too.
With GCC 12, 11 children hung. With Clang 22 none did.

**What failed.** Leaving the fork out of that one test under the sanitizer spared no other test. The fork is back.

**Cost.** That build has no precompiled headers. Unlike GCC's, this sanitizer watches streaming stores, and took the cache's checked copies for races in five tests. That one function is now exempt, as it was in effect before.
