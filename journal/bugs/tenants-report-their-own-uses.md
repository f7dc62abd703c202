# A tenant reports its own uses

**Found by.** A comparison of the documents: architecture.md said that the trusted agent measures uses, and fairness.md that a liar gets up to 20 times its due.

**Cause.** A hit is a copy out of shared memory, which the agent can't see.

**Why no check can help.** A block is used once any of it is read. Whatever proof the agent asked for, even a page fault or a checksum, a tenant could give by really reading each block and
throwing it away, which costs it about 150 ns a block. It is then an honest tenant of 100% by the definition. So the gain can be bounded only by the floor of accuracy, and by weight.

**What holds.** The agent counts one use at most for each block that it fetched, so a liar gets its plain weight and no more: `Liar.GetsNoMoreThanItsWeightHoweverManyUsesItClaims`, which passed
with no change to the code. architecture.md now says who reports. Operators who distrust a tenant can lower its weight.

**Proof.** Take two programs that hint the same blocks and read every one at the same moments. One computes with them all, and the other discards 19 of each 20. They send the same calls and touch the same
pages, so any rule in the library, the agent or a server gives them the same share. The first is due its whole weight, so the second gets that too. A liar saves only the copy.

**Test.** `Liar.GetsOnlyWhatItsTrueUsesEarn` is expected to fail. It also shows that the liar gets exactly what a reader of every block does.
