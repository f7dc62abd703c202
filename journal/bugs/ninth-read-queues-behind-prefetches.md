# A tenant's ninth read queued behind others' prefetches

**Found by.** Independent testing of the link.

**How it showed.** While 150 jobs on its node hinted together, a tenant with 16 reads at once had 1.8 to 2.2 times its p99.

**Cause.** Reads beyond eight take the bulk lane, where they follow prefetches through the sockets at both ends.

**Fix** (7eba282). For 200 ms after another tenant has asked the agent for a prefetch, the threshold is 64, for blocks, rows and writes alike. I did not build a third connection for batches:
its answers would still wait for the thread that takes in prefetches.

**Test.** `ManyReadsAtOnce.WaitBehindNoOtherTenantsPrefetches` stalls the bulk lane. Before the fix 8 of 64 reads were answered. Real processes on idle cores gave 1.32, 1.18, 1.48, 1.26 and 1.29.

**Cost.** The demand threads have more to do. With all of the link's fixes, the p99 of jobs in the simulated `mixed.toml` rose by up to 14%, and their times by up to 2%. I did not separate this one's part.

**Left.** Long batches, and reads beside their own tenant's prefetches, still share the bulk lane with them.
