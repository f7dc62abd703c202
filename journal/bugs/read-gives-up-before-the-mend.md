# Reads gave `FF_CORRUPT` though a sound copy could be had

**Found by.** Independent testing of the core, under load with bits flipped in one server only.

**How it showed.** 21 to 227 passing `FF_CORRUPT`s a run beside pauses, cuts and restarts, and 3 with no other fault. The final reads were right.

**Cause.** Two runs of 30 s, with a log line wherever that status is made:

| times | where | why |
|---|---|---|
| 2, with no other fault | The agent, for a writable block | It failed a read at its second damaged answer. That load flips each block about every two seconds, so a block was probably hit again between its mend and the retry. |
| 11 | The agent, for a sealed block | The same rule. A server sent a sealed block that it knew to be damaged, so the read never waited for a copy that was down or on its way. |
| 114 | A server | One server was down each time, and the shard had no bases: a fill had ended without the only sound copy. |

**Fix.** A server treats a sealed block that it knows to be damaged as any other: the read waits for the shard's other servers, and then fails. An agent leaves that verdict to the server, and by itself gives up only at the eighth damaged answer.

The last row stays. Nobody can tell a paused server from a dead one, and reads would otherwise time out for ever where the block should be written again. It breaks no promise: the block is mended when the server returns,
and [the shard now counts as degraded](status-ignores-the-only-sound-copy.md) until then.

**Caused by the fix.** Independent testing cut the two copies apart, and later sealed reads timed out. The refusal marked the server as silent, and its next answer undid that. The read itself now remembers who refused it.
On the real programs the slowest read then took 7 ms. `DamagedSealedRead.GoesToTheBackupWhileThePrimaryCantBeMended` shows it, and fails without this fix.
Its first version passed either way: it read from an odd node, and those begin with the backup. It now reads from an even one, and requires the primary's refusal.

**Test.** `DamagedRead.OutlastsMoreDamageJustAfterTheMend` and `DamagedSealedRead.WaitsWhileTheBackupIsDown`, which both failed.

**Cost.** None for a sound block. A server that refuses a damaged sealed block is passed over for sealed reads until it is next heard.
