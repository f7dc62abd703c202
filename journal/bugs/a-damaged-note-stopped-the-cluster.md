# One flipped bit in a server's note stopped the cluster

**Found by.** Independent testing of the operators' tools.

**How it showed.** One of four servers was killed, and a bit of the epoch or term in its `server-N.owner` flipped. Once it had started, the controller said "etcd has lost this cluster's records", and no job could attach.

**Cause.** The note had no checksum. It has been evidence against etcd since [an old etcd was believed after a power cut](old-etcd-is-believed-after-a-power-cut.md), and [the checksums of marks](a-damaged-mark-was-believed.md) came before that.

**Fix.** The note begins with a magic word and a checksum. One that fails it counts as missing, as on a new disk.
A checksum at the end was the first idea, but a flipped length could then make a new note pass for an earlier release's, which has none.

**Test.** `SavedFiles.ANoteWithAnyBitFlippedCountsAsMissing`.

**Cost.** Twelve bytes. A note that an earlier release wrote is believed once, at the first start after the upgrade.
