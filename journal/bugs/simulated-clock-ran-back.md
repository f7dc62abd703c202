# A simulated host's clock ran back

**Open.** It is a fault of the simulator.

**Found by.** The simulator, at seeds 23191 and 46382 of a run of 100,000. edbd1d6d fails there too.

**How it showed.** At the first, a write ended 5.7 ms before it began, so its client seemed to read its value too early. The second looks like a stale hit, 0.1 ms after another node's write.
But the log shows that the hit was played before that write, since one node had run 3 ms ahead of the other.

**Cause.** When a program opens a region, `ControlPlane::lease` calls a controller directly, from the node's turn. That can finish a commit and send its map. The controller's host has been idle, so its time is old, and the map arrives in its receivers' past.
A check in `World::post` showed such packets at both seeds, and a backtrace of one showed this path. Wrong guess: that the swap of copies just before it was to blame.

**Fix that is left to try.** Bring the controller's host to the caller's time before the call, and make `World::post` refuse a packet for the past. That changes the history of many seeds, so every planted bug and every test with a fixed seed must be run again.

**Test.** `sim_seeds 23191` and `sim_seeds 46382`.
