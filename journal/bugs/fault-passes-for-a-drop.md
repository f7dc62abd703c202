# Under `run`, two withdrawn faults in a row gave a forked child zeros

**Found by.** Review of [the fix for one](drop-takes-a-faults-place.md).

**How it showed.** A test holds a first fork back, and steps the real pager with `ptrace`. A signal withdraws one fault before the pager counts them. Another comes for the pager's poll, and is withdrawn too.
A second fork and a direct drop follow. That child lacked the bytes in 5 runs of 5.

**Cause.** The pager took "no fault waits", and a moment later "something waits", to mean that a change was waiting already.

**Fix.** It counts the faults on both sides of the poll, and asks again if anything has come meanwhile. One epoll can't tell that, since it forgets an arrival that has gone.
Two can, if the inner one is always readable.

**Test.** `test_no_withdrawn_fault_passes_for_a_drop`. It passed 160 runs of 160, half of them on one core.

**Cost.** Three descriptors. Where forks are reported, a drop of one page took 33 and 41 µs, against 23 and 27 before, on a busy machine.

**Left.** Linux also queues a fault for an instant, and tells nobody, if its page was filled just after the fault began. One such in the second fault's place would still pass. No test can hold a thread there.

**Since then.** The pager [stamps after it reads, and a drop waits for that](../fence.md#a-change-that-overtakes-a-fork). It no longer guesses what waits, so this code is gone, and the child has its bytes in every order.
