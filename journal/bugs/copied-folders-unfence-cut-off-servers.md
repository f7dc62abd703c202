# A copy of a running server's folder passed for proof of its end

**Found by** independent testing with a network namespace for each daemon.

**How it showed.** Two servers of three were cut off with one node, and their ids started at the same addresses on copies of their folders. After another node
had rewritten a region, the first read old bytes in 11 of 32 blocks, and 11 of its writes were acknowledged and lost. With empty folders the shards waited.

**Cause.** A successor takes over its predecessor's vote if `server-N.owner` says that this one joined and left no save. A copy says the same while the server runs on.
The old set of voters was dropped, so the reset came into force while the old majority still renewed the node's permit.

**Fix.** The note has a digest of the machine's id and the folder's time of birth. Where that differs, the server reports no crash.
Trusting no folder at all was rejected: after a power cut, one node that did not boot would keep every lost shard from being written.

**Still open.** A copy of the whole disk passes for the original if `/etc/machine-id` is the same or missing on both sides, as for a cloned virtual machine or in
many containers. `Successors.ACutOffServerServesNothingOnceACloneOfItsHostHasItsId` is expected to fail.

**Test.** `SavedFiles.ACopyOfARunningServersFolderShowsNoCrash`.

**Cost.** The note has one more field. A crashed server whose disk has moved to another machine is no witness of a power cut, and passes on no vote.
