# An agent aborted when it could not start a thread

**Found by.** Independent testing of the client library.

**How it showed.** Under a limit of 64 threads, the agent died of SIGABRT at a job's 53rd join.

**Cause.** `std::jthread` threw in the thread that accepts programs, which caught nothing. By reading, a new partition whose threads started only in
part would have outlived its machine.

**Fix.** The one program is refused with `FF_LIMIT`. A host stops the threads that did start, and the job goes to a partition that exists. The agent's
periodic work catches what it throws. A connection that fails inside the agent is closed with no answer, deletes nothing, and the program attaches
again.

**Test.** `AnAgentThatCantStartAThreadRefusesOneJobAndGoesOn`, in tests/client/job_lives_test.cpp, limits the agent's address space, since root
ignores a limit on threads. It fails on the commit before 626f8f8. By hand, I attached 100 jobs to an agent under rising limits on its descriptors and
its address space, and six each beside a server and a controller so limited. All daemons served afterwards, and one partition's start failed cleanly.

**Cost.** None.
