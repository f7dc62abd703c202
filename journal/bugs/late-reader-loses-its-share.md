# A tenant that read late lost its share

**Found by.** Independent testing of the link.

**How it showed.** A newcomer that read every block 150 ms after it came got 28% less than its share in its first second.

**Cause.** A block counted as arrived at once, and as used later, so undecided blocks were waste and the tenant began at the floor of 5%.

**Fix.** The agent reports a block as arrived when it is used or wasted, or when the job reads or passes one that came after it. Rows do the same. For a prompt reader nothing changes.
I did not try counting undecided blocks at a middling accuracy: on paper it gives a 15% flooder three times its due for 200 ms.

**Test.** `Newcomer.ThatReadsEachBlockLateGetsItsShareFromTheStart` got 33% of the link before the fix, for 50%. Its twin checks a newcomer of 15%. Both judge by the programs' own habits,
and by no count of the agent's. With real processes the newcomer was within 0.5% in each second, in 2 runs of 2. Only the older tests of rows' shares cover the rows.

**Cost.** A newcomer that reads nothing looks like a late reader, and keeps its full weight until its probation turns over or 200 ms pass. One that reads late and out of order still starts low.
