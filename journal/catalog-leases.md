# Taking the catalog out of the map

**The problem.** The map listed the live regions, so each deletion sent a whole map to every daemon: an idle agent got 66 to 96 KB, 17 to 34 times a second, while jobs came and went.
A node's first opening of a sealed region was a commit, and so was its last close. The cluster managed 158 creations and 522 openings a second, and held 16,384 regions.

## Who is told of a change

These were weighed on paper, and only the last was built.

| option | verdict |
|---|---|
| A numbered feed of all changes, to every agent | An idle agent's traffic still grows with others' work, and every replacement waits for any silent node. |
| A feed for each tenant | The same, within a tenant, and most clusters have a large one. |
| One controller leads, and holds all leases | Controllers have no leader now. An agent that reaches only a standby would make the lead change hands, and each change has every node list its regions again. |
| Each node has a lessor of its own, named by a token in its record | Chosen. Any controller may still commit. One that is not a node's lessor takes it to have everything open, which is always right and only costs messages. |

So a takeover has no step that calls wait for: the standby serves at once, and collects the leases afterwards. All nodes drift to the first controller that they hear, so as a rule the committer is everyone's lessor.

A node may serve on the servers' votes with no controller, and must keep doing so. News alone therefore can't end its handles. The map still does that, but only for a node that has not confirmed in half a lease.

Servers get every deleted id, at about 5 bytes each. Telling only those that have blocks would need a rule for a backup that is filled after the deletion, and then reads zeros for an agent that has not heard.
One rule covers that, and restarts too: a map counts the deletions before it, and a server takes no map until it knows of so many.

## Holds

A hold matters only once its version is replaced, so only then is it stored. The rules for dead and revoked holders stay as they were. What a dead agent had open now comes from a file on its host.
The roll's locks could not serve for that at this size: the kernel walks all of a file's locks for each new one, and 225 processes with 1,000 files each would have 225,000. A process now takes 17 at most for sealed regions.

## What went wrong

- After the first controller came back, the idle agent was sent 96 to 148 KB a second during deletions, against 2.4 KB. Calls that were under way at the standby set it as the preferred controller again when they ended,
  so busy nodes stayed there. A call now changes the preference only if it had to move on. That gave 5.7 KB a second over the same seconds, which include the move.
- `NorIfItsHoldOnAReplacedVersionHasLapsed` failed. A live agent that a new controller had never heard counted as holding every version, for ever. Its file is now read once it has been silent for long.
- With 128 threads for calls, the controller took 250 MiB for 80,000 regions. With 8 arenas for malloc it takes 112.
- The random histories did not catch an agent that ignores the map's floor. That has a scripted test.

`spec/leases.pml` fails without each of ten rules, and `spec/regions.pml` without the rule for servers. [figures-of-0.3.0](figures-of-0.3.0.md#the-catalog) has the rates.
