# A short outage of the controllers ended a growing program under `run`

**Found by.** Independent testing of `fairfetch run` and mappings.

**How it showed.** With the only controller stopped for 8 s, `run` printed "no controller can help" and ended with `SIGBUS`, though its timeout is 10 s.

**Cause.** Each 128 MiB of far memory is a new region. The agent gives a creation up after 6 s, and the pager didn't try again.

**Fix.** It tries again for 20 s, unless one try has taken the whole timeout, as it does with no agent.

**Test.** `test_a_program_that_grows_outwaits_the_agents_patience_with_a_controller`, in tests/python/test_paging_outages.py. It failed before the fix.

**Cost.** The pager serves no fault and passes on no signal meanwhile, which is why it doesn't wait for ever.
