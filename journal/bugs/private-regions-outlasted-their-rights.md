# A cut-off node served private regions after their rights were gone

**Found by** a review of the promises. The manual stated it as an exception.

**How it showed.** A node that was cut off with both copies of a shard went on reading and writing private regions after their tenant's removal had returned.

**Cause.** Private regions needed no permit.

**Fix.** They need one, as all others do.

**Test.** `Rights.ANodeThatIsCutOffWithBothCopiesServesNoPrivateRegionOfARemovedTenant`.

**Cost.** Private regions also wait on a node that reaches neither a controller nor most servers.
