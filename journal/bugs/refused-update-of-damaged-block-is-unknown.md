# A refused update of a damaged block ended as unknown

**Found by.** Independent testing of the handling of damaged blocks.

**How it showed.** A server is drained and taken back, so that shards change epochs. A bit flips in both copies of 32 blocks, and a job adds to each
with every server up. 29 adds give `FF_WRITE_UNKNOWN`, although none of them was applied. docs/protocol.md promises `FF_CORRUPT`, which they get if the
damage was found first. So the program isn't told to write the block whole, and can't tell that repeating the add is safe.

**Cause.** While a primary asked the other copy for a sound block, it refused the update with `kRetry`. In a `Written`, that reason
also stood for a block of an abandoned commit, which may have taken effect. So the agent resent every such block as a retry, and
any later refusal of a retry is `FF_WRITE_UNKNOWN`. A block that was put off for another cause, and then refused or timed out, ended the same way.

**Fix.** The blocks of an abandoned commit have a reason of their own, `kInDoubt`. That is the only place where a primary refuses what it has applied.
The agent resends any other block with the `is_retry` that its part had.

**Test.** `RefusedUpdate.OfADamagedBlockIsKnownNotToBeApplied`, which was an expected failure. A mistake here would apply an add twice, or call an applied
one refused: the simulator's first 6,000 seeds, with 731,120 refused writes, showed neither.

**Cost.** None.
