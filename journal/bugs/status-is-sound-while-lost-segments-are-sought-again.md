# `status` showed a sound cluster while one server had the only copy

**Found by.** Independent testing of the operator's tools.

**How it showed.** Two servers booted without their disks, which were then mounted, and one was new. `status` at once showed nothing lost, loading or degraded, and the loss of the other server then lost a synced region.

**Cause.** A segment that was sought again kept its old finding, so it did not count as lacking. But it was no longer set aside, so it did not count as lost either.

**Fix.** Only a segment that is set aside counts as lost, and a new search has its shard reviewed.

**Test.** `Disks.ASegmentThatIsSoughtAgainCountsAsLostOrAsLoading`.

**Cost.** Shards with lost segments show as loading for a moment after each change of the servers.
