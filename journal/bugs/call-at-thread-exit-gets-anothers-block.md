# A read at a thread's exit got another thread's block

**Found by.** Independent testing of the client library.

**How it showed.** A read from a pthread key's destructor, while other threads started, gave `FF_OK` with another block's bytes, or hung.

**Cause.** A `thread_local` object held the thread's number, and the C library destroys those before it runs keys' destructors. The number was free
again and still in use, so two threads shared one cursor and channel.

**Fix.** The number, the last error and a gather's arrays are one heap object behind a plain pointer (src/client/thread_state.h). A key of the
library's frees it, after letting one round of destructors pass, since another may still wait for a ticket. A call that comes later starts a new
state. `exit` runs no key's destructor, so the first thread's state lasts through all handlers. The library is linked with `-z nodelete`, as it now
has code to run at each thread's end.

**Test.** `AnEndingThreadSharesNothingWithOneThatStarts` in tests/client/thread_end_test.cpp. It fails with the library of dae699d.

**Cost.** A thread's first call makes a cursor and takes a channel, where it could get an ended thread's. That was not timed.

**Passed over.** A robust mutex for each thread would tell of its true end, whatever the order of destructors. But only the next thread to ask would
learn of it, so another process could not have the channel. It was not built.
