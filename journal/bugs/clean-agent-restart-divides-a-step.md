# A clean restart of an agent let a snapshot divide a step

**Found by.** Independent testing of snapshots.

**How it showed.** Steps that overlapped, or lasted over 5 s, were under way when their agent stopped. A snapshot had their first halves, and they all succeeded with the next agent.

**Cause.** Dismissing a job ended its open calls, as if its program had gone, and the servers heard of that. The program counted on its claim lasting for a timeout.

**Fix.** Once an agent has wound down, detaching a job ends no claim. It then lapses as after a kill.

**Test.** `test_a_step_that_goes_on_with_the_next_agent_keeps_its_claim`.

**Cost.** Snapshots wait for that claim, as the manual says.
