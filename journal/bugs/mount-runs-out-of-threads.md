# In an outage, 32 waiting calls stopped the whole mount

**Found by.** Independent testing of the fixes to the mount and to fsspec.

**How it showed.** Calls that need no cluster waited too.

**Cause.** Each waiting call keeps a thread, and the mount had 32.

**Fix.** It starts up to 4,096, which stays within a job's limit, and keeps 32 idle ones. Parking a request with no thread was rejected, since it waits inside the library.

**Test.** `test_the_mount_attends_to_any_number_of_programs_that_wait`, in tests/python/test_mount_outages.py.

**Cost.** Each call in flight has buffers of its own size, where those past 32 used to wait in the kernel.
