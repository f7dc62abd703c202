# A program lost its open version while its agent was away

**Found by.** Independent testing of agents' restarts.

**How it showed.** An agent on a host with no controller was stopped for longer than `reap_after_ms`. Its program lived on, and got `FF_NOT_FOUND` for a replaced version that it had open.

**Cause.** The holds of a node that nobody heard simply lapsed, since its host might never return.

**Fix.** They become *doubted*, and stay. The same goes for a dead agent whose file of holds is missing. Nothing tells a host that is away from one that is gone, so only an operator can free them:
a creation, a growth or a drain that lacks room names the nodes, and `fairfetch region delete --kept-for`.

| option | why not |
|---|---|
| A doubted version gives way to a region that would then fit | Release 0.4.0 did that. Any tenant's creation could take a living reader's version, which can't be made again. Finding the fewest to free also took [two](refused-creation-frees-a-version.md) [fixes](creations-together-are-refused-doubted-room.md), and trials on the live catalog. |
| The refusal lists ids for `region delete --id` | One lost folder can keep a version of every region, and an operator knows about hosts, not about ids. |
| One command frees all doubted versions | The word that one host is dead would also take those of another that is only cut off. |

The record that a controller writes for a dead agent is now bounded in bytes too.

**Test.** `VanishedNodeTest.ItsVersionStaysThoughAnotherRegionNeedsItsRoom`, `ClaimsTest.AVersionStaysWithAPausedNodeAndWithAVanishedOneUntilAnOperatorFreesIt` and spec/doubts.pml.

**Cost.** A vanished host's versions count as used until an operator acts, and others get `FF_FULL` meanwhile.
