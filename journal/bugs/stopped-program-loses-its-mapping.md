# A program that was stopped for a while lost its mapping

**Found by.** Independent testing of the client library.

**How it showed.** Stopped for longer than its timeout, as by Ctrl-Z, a program sometimes died of `SIGBUS` when continued, on a healthy cluster.

**Cause.** A ticket's state was read before the clock, and not again before the timeout was declared. A batch's deadline, and a wait for the next
agent, also ran on while the thread could do nothing.

**Fix.** The state is read again after the clock. A cursor also notices a *stall*: 100 ms or more between two of its looks at the clock
(src/client/stalls.h). A batch's deadline, and a ticket that no agent has, get that time back, up to one timeout. A ticket that its agent had all
along gets 250 ms and a ring of the doorbell. A ticket is extended only once, so a program that polls seldom still gets its timeout.

**Test.** `AThreadThatComesBackLateLooksAgainBeforeItGivesUp` and `ATicketThatIsPolledLateReachesTheNextAgent` in tests/client/timeouts_test.cpp fail
with the library of dae699d. `AThreadThatAlwaysComesBackLateStillGivesUp` guards the bound. No test can stop a thread between the two readings: the
original case, 80 stops of 16 processes, failed in 7 runs of 7 and now passes.

**Cost.** After a stall, a call to a missing agent may fail up to one timeout later.

**Passed over.** One more period for each overdue ticket would add 64 periods to a batch. A clock that counts only the time spent waiting would
stretch the timeout of a program that polls once a second several times over.
