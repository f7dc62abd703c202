# A program that exited in an outage couldn't be killed

**Found by.** Independent testing of the fixes to the mount and to fsspec.

**How it showed.** It exited with a written file open, and was still there 70 s after SIGKILL.

**Cause.** Its close waited, and the kernel drops signals to a process that is exiting.

**Fix.** The close of an exiting process stops waiting after the first try that ends 20 s or more into an outage, and its other closes don't wait at all. The releases, for which no process waits, publish its files once the cluster is back.

**Test.** `test_a_program_that_waits_as_it_exits_can_be_killed`, in tests/python/test_mount_ended_writers.py.

**Cost.** In a long outage, a program that never closes its file can end before other nodes see it. Its own mount's readers wait.

**Outside the PID namespace** the mount can't see that a caller is exiting. So each such close gives `EIO` once it has waited as long, and its release publishes the file. A program that ignores the error goes on before other nodes see its file. `EINTR` would be worse, since Python takes it from `close` for success. The test is in tests/python/test_mount_unseen_exits.py.
