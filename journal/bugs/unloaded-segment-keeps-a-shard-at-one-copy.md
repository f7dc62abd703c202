# A segment that can't be loaded keeps its shard at one copy (open)

**Found by.** Reading the code, and then the simulator.

**How it showed.** After a clean stop, one server lost its sealed files and its partner died before it had handed them over. Their shards got no new backup, so their writable blocks stayed at one copy. `status` shows them as degraded, and names the server to start or forget.

**Cause.** A server fills no other copy while its save has left out a segment that it has yet to load, since that copy would read the missing blocks as zeros.

**Not tried.** The fill could pass on the list of what is left out, and the new copy could then wait for those segments too. Giving the segment up would turn a wait into a loss.

**Test.** `Disks.ASegmentThatCannotBeLoadedKeepsNoWritableBlockAtOneCopy` is expected to fail.
