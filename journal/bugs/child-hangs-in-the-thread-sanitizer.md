# A test's child hung inside the thread sanitizer

**Found by.** One run of the tests under the thread sanitizer.

**How it showed.** The child in `ReadingsTest.AReadingMayOutliveItsJobAndBeFreedInAChild` spun for over nine minutes.

**Cause.** A debugger showed it in an allocation, waiting for the lock of the sanitizer's `traceAllocator`, with no other thread. So GCC 12's sanitizer let a fork copy that lock while it was held.
The test forks just after starting a reading, whose new thread is the likely holder.

**Fix.** That test forks only in the other two builds. Any other test that forks beside a busy thread could still meet this.

**Cost.** The thread sanitizer no longer sees that child's two calls.
