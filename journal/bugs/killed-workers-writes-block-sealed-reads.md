# A killed worker's writes held up its job's reads

**Found by.** Independent testing of the client library.

**How it showed.** With one of two servers dead, a worker started 1,024 writes and was killed. For several timeouts, its parent's sealed reads took 2
s each.

**Cause.** The dead worker's rings were still served, each write with a fresh timeout, and they filled the job's 256 operations. By reading, its
channels then stayed taken for good, as they did if a process joined just as it left.

**Fix.** What a process leaves in its rings is answered without being started. Its channels are freed in the same hold of the lock as its place.

**Test.** `WritesThatAKilledWorkerLeftInItsRingsAreNotStarted`, in tests/client/job_lives_test.cpp. It fails on the commit before 626f8f8.

**Cost.** One more load for each request. Writes that were already under way, a live thread's too, can still fill the job's operations for one
timeout.
