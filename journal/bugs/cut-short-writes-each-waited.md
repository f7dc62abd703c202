# Writes that a deletion cut short waited a lease each

**Found by.** Independent testing of the core, in its record of calls.

**How it showed.** A region was deleted under a thread's writes, while another job kept writing. With a timeout of 1 s, a batch of 250 blocks took 3.2 s, and 64 tickets 25 s.

**Cause.** A write in doubt is reported only once no server would apply it. The library asked when that would be only at each ticket's first poll, and other writes kept putting the answer off.
[An earlier fix](overdue-writes-each-waited.md) had mended the same pattern for a silent agent, and missed this one.

**Fix.** While a thread waits for one such write, it notes that time for all its others that have been cut short. They now take 0.5 and 0.6 s.

**Test.** `UnknownWriteTest.ThatAreCutShortTogetherWaitOnce`.

**Cost.** None outside that wait.
