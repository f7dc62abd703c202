# Under `run`, two withdrawn faults in a row gave a forked child zeros

**Found by.** Review of [the fix for one](drop-takes-a-faults-place.md).

**How it showed.** A test holds a first fork back, and steps the real pager with `ptrace`. A signal withdraws one fault before the pager counts them. Another comes for the pager's poll, and is withdrawn too.
A second fork and a direct drop follow. That child lacked the bytes in 5 runs of 5.

**Cause.** The pager took "no fault waits", and a moment later "something waits", to mean that a change was waiting already.

**Fix.** It counts the faults on both sides of the poll, and asks again if anything has come meanwhile. One epoll can't tell that, since it forgets an arrival that has gone.
Two can, if the inner one is always readable (src/mapping/arrival_watch.h).

**Test.** `test_no_withdrawn_fault_passes_for_a_drop`. It passed 160 runs of 160, half of them on one core.

**Cost.** Three descriptors. Where forks are reported, a drop of one page took 33 and 41 µs, against 23 and 27 before, on a busy machine.

**Missed at first.** Linux also queues a fault for an instant, and tells nobody, if its page was filled just after the fault began. One such in the second fault's place still passed.
No thread can be held there, so the test's tracer gives the pager the answer that Linux would, and the child then had zeros.

No page is filled while the pager reads, so each thread has one such fault at most. The pager now asks once more than the process has threads, and counts the faults between the questions, so one answer is true.
This rests on a reading of the kernel's `handle_userfault`, and on `/proc` showing the process's threads under its own ids, which it doesn't for a descendant in another pid namespace.
[Trapping direct drops](../fence.md#making-every-drop-wait-instead) was tried first.

That costs about 2 µs for each thread, at each drop or unmapping where forks are reported. With 1, 17, 65 and 257 threads a drop of one page took 28, 68, 177 and 518 µs, against 45, 33, 42 and 101 before.
These are medians of three runs of 2,001 drops, on a busy machine.
