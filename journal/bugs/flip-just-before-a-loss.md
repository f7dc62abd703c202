# A flipped bit and the other copy's loss within one pass lose the block

**Found by.** Review of the [scrubber](../scrubbing.md). It is **not fixed**.

**How it shows.** A bit is flipped in a real backup's memory, and the primary is killed at once. The block gave `FF_CORRUPT` in 3 runs of 3, and never wrong bytes.

**Cause.** A writable block has two copies, and both have had a fault. No rate of checking helps, since the loss can follow the flip at once.

**What was tried.** All that is left is the damaged copy and its CRC32C. Each of a block's 32,768 bits changes the checksum in its own way, so one flip can be located and undone.
But the server doesn't know that only one bit has flipped. In a program of its own, of 9,999,117 random flips of three bits:

| use of the checksum | pass with wrong bytes |
|---|---|
| to detect, as now | 0 |
| to correct one bit | 145 |

For damage of any other shape, the odds of passing would rise from 1 in 2^32 to 1 in 2^17. That trades an error for a wrong answer, so it was left out.
A safe correction needs more stored with every block, such as a second, longer checksum from the writer or a third copy. Memory with ECC does the same below the server.

**Test.** `SecondLoss.IsSafeAtOnceAfterDamage` is an expected failure, and also checks that the answer is an error.
