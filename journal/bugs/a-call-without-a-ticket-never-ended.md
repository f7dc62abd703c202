# After its agent's pause, a healthy writer stopped all snapshots

**Found by.** Independent testing of the core.

**How it showed.** A program wrote batches while its agent was paused for 13 timeouts, and then carried on. Every snapshot of the table timed out for as long as it lived.

**Cause.** The failed calls had used up all 64 tickets, so the last sent no end. The library trusted the thread's next write to end it, but the agent ends a call that had a late part only on an explicit end.

**Fix.** An end that is owed gets the first ticket that is free, before any other write. Keeping a ticket back for it would have lowered the limit of 64.

**Test.** `ThreadEndTest.ACallThatHadNoTicketForItsEndHoldsUpNoSnapshot`. The reproduction was seen to fail without the fix.

**Cost.** One more test of a flag for each ticket.

**What stays.** A thread that ends within a step, with all 64 tickets pending, owes its end until another thread of its process starts or ends.
