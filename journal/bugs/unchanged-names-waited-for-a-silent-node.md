# Names that had not changed waited for a silent node

**Found by** independent testing of the fix for [an old name after a new one](old-name-after-a-new-one.md), which caused it.

**How it showed.** One agent was paused, and a file that it had opened was replaced. Every opening and listing of that tenant then waited up to 2 s on every node, and failed if its timeout was shorter.

**Cause.** An answer waited for all changes to its tenant's names, whether or not it showed one.

**Fix.** A controller keeps the names that have changed in the last 2 s. An answer that depends on none of them would have been the same before any node's memory, so it waits for nobody. The others wait as before.
A change below a folder that is named like a tenant counts for all of its owner's openings, since such a folder decides whose name is meant.

Waiting only for the changes to the name that was asked for would be wrong. If `x` is replaced and then renamed to `y`, whoever opens `y` has learnt of both, and the silent node's debt concerns only the old `x`.

**Test.** `test_a_name_that_has_not_changed_is_shown_without_that_wait`.

**Cost.** Each changed record is unpacked once more.

**What remains.** An opening of the very name that is changing must wait, or the silent node could open the old version after it. So must every opening in a controller's first 2 s, if a node is silent then.
