# Cancelling a thread that was reading ended the process

**Found by.** Independent testing of the client library.

**How it showed.** A deferred `pthread_cancel` gave "terminate called".

**Cause.** The library's system calls are cancellation points, and the unwinding met `noexcept` and `catch (...)`.

**Fix.** Every call of the C interface disables cancellation while it runs, as do the handlers for a fork and for a thread's end. Each call has a
deadline, so the cancellation only waits.

**Test.** `ACancellationWaitsForTheProgramsOwnPoint` in tests/client/odd_process_test.cpp. It fails with the library of dae699d.

**Cost.** Two atomic operations for each call. On a busy machine that could not be resolved: the best of 200 rounds of hits took 108 to 149 ns before,
and 88 to 131 ns with all of this release's changes to the library, in four runs each.

**Passed over.** Disabling it only around system calls would spare hits, but the next system call that anybody adds would bring the bug back.
