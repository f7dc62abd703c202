# A failover starved behind deletions

**Found by.** Independent testing of the controllers.

**How it showed.** With controller 0 down, a slow etcd and jobs that deleted regions, a killed server's writers waited 5 to over 15 s.

**Cause.** A proposal was stored only as the very next map, and deletions kept taking that number.

**Fix.** A proposal that was overtaken only by maps with the same servers and shards is renumbered and stored. The stored map knows that without
comparing: such maps are kept as a difference from the last whole one.

**Test.** `DeletionsDoNotVoidAProposalAndAChangeOfServersDoes`, in tests/control/map_keeper_test.cpp, fails in a build with the old condition.
`GivesWhatALaterProposalWouldHaveBeen` checks the renumbering.

**Cost.** A new epoch in a server's or a shard's entry must be added to `renumbered`. A change of weights, or the 129th changed region, still voids
one proposal.
