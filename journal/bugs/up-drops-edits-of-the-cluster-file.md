# `up` dropped edits of the cluster file

**Found by.** Independent testing of the operators' tools.

**How it showed.** `tenant_share` and `reap_after_ms` went back to their defaults at each `up`, without a word.

**Cause.** `up` rewrote the file from its own options alone.

**Fix.** It keeps the timing, name, shards, hosts, capacities, cache limits and shares, unless an option changes them. Ports and threads are still
planned for each start, since the machine may have changed.

**Test.** `Folders.UpKeepsWhatWasEditedInTheClusterFile`. It fails with the fix's lines reverted.

**Cost.** None.
