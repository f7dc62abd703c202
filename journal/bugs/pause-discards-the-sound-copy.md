# A server's pause cost a block its only sound copy

**Found by** independent testing of replication. One bit flipped in the backup of a sealed block, and the primary was paused for 3 s.
Afterwards every server was up, and the block gave `FF_CORRUPT` for good.

**Cause.** The damaged backup was promoted. The fill of the next backup noticed the damage, but skipped the base that was down, and
reported itself done. The base came back, saw that it had no part in the shard, and freed it. Merges never mended at all.

**Fix** (f4f612f). `Mender` replaces the backup's own mending. Each server keeps a list of the blocks that it knows to be damaged, and asks
the shard's other servers for them. A server that has lost its part in a shard no longer frees it on sight of the map: it offers its
blocks to the primary, and waits to be told that nothing is wanted. That holds after a pause, a clean restart or a merge, however late.
docs/protocol.md has the rules, under "Damaged blocks".

| option | verdict |
|---|---|
| The fill waits for the base | Not built. A dead base would leave the whole shard with one copy. |
| The map keeps skipped bases in a new member | Not built. It needs new transitions, records and a rule for bases that never return. The leaving server knows all that is needed. |
| The leaving server asks | Built. |

**Tests.** `SoundCopy.OutlivesItsServers*` in the simulator: a pause, with and without adds, and a clean restart, for either copy, on two and
three servers. All 24 cases failed on the code before. Seeds from 1,000,000,000 on flip bits among all the other faults, and their histories
must be linearizable. 7,500 of them held, as did 8,400 without flips. Nobody has planted a bug in the mending to see them catch it.

**Cost.** A fill's source checks each block's checksum. A server that leaves a shard holds its room for a round trip longer, or until the
primary is up. Neither was measured.

**Left.** Damage that nothing has checked for is not mended.
