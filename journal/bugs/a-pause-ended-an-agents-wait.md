# A pause ended an agent's wait for its predecessor

**Found by.** Running the tests of the control plane while their processes were stopped at random moments.

**How it showed.** An agent with a new folder served after 1.1 s. It must first wait 5 s, for the permit of the node's last agent, which may still run elsewhere.
Until then its confirmation of a revocation or a deletion would count for programs that it can't reach.

**Cause.** The wait was one call of `sigtimedwait`. Linux ends that call with `EINTR` when a stopped process goes on, even with no handler, and that was taken for the end of the time.

**Fix.** `StopSignal::wait_for` waits on for the time that is left. Its other callers only poll, and took no harm.

**Test.** `OldState.APauseDoesNotEndThatWait`, in which the agent served after 1.2 s.

**Wrong guess.** That a repeated registration had lost the order to wait.

**Cost.** None.
