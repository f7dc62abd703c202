# A rack that had died unnoticed was given both copies of a shard

**Found by.** Running more of the simulator's seeds with racks than the tests do: 500000511, 500000667 and 500000672 failed.

**How it showed.** One rack crashed while every shard was sound, and a shard was later reset, though a server in another rack had all its blocks.

**Cause.** Before the controller missed the dead rack, it suspected the live servers, or one of them was drained. The only partner left for a dead primary was then in its own rack.
When both came back empty, nothing showed that they had taken no write together, so the sound copy could not be trusted.

**Options.** Never sharing a rack would stop all writes in a cluster of two racks once one is lost, and a drain of a rack's last server would never end.
Waiting for a fixed time is a guess, since the controller may be paused for longer.

**Fix.** Proof of life. A repair takes a partner from the primary's rack only if that partner has reported the present map, and the shard is already at risk in that map.
Shards are moved among racks only once every server that is up has reported the present map. A rack that died while the shard was sound can report no such map.
A rack that dies while a drain is filling it with second copies can still lose them, as it would a moment later.

The simulator's false suspicions and lendings write maps in the controller's place, so they now keep these rules too.

**Test.** `Groups.ARackThatDiedUnnoticedIsGivenNoSecondCopy`. The first fix covered repairs only, and 2 seeds of 1,500 then failed through moves.

**Cost.** Where only one rack is left, writes wait for one more map and heartbeat. Each round of moves among racks waits for a heartbeat.
