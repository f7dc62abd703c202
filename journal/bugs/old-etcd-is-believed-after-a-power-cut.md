# An old etcd was believed after a power cut

**Found by** independent testing of restores.

**How it showed.** The servers lost power, and only the hosts of etcd and the controllers came back from a backup. A replaced credential worked again, a name gave old bytes, and a reused id deleted another region's synced files.

**Cause.** A server with no save told the controllers nothing of its past, though it counted as heard in the roll call.

**Fix.** Until it has joined, such a server names the last map that it joined, from `server-N.owner`. The controllers refuse an etcd of that cluster which lacks that map.

**Test.** `OldState.ServersThatLostTheirPowerDisproveItToo`, and `WITHOUT_A_NOTE_OF_THE_LAST_JOIN` in `spec/roll_call.pml`.

**Cost.** A heartbeat has one more member. To go on with the backup, the operator must empty those servers' folders, as after a clean stop.
