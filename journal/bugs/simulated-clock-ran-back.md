# A simulated host's clock ran back

It was a fault of the simulator.

**Found by.** The simulator, at seeds 23191 and 46382 of a run of 100,000. edbd1d6d fails there too.

**How it showed.** At the first, a write ended 5.7 ms before it began, so its client seemed to read its value too early. The second looks like a stale hit, 0.1 ms after another node's write.
But the log shows that the hit was played before that write, since one node had run 3 ms ahead of the other.

**Cause.** When a program opens a region, `ControlPlane::lease` calls a controller directly, from the node's turn. That can finish a commit and send its map. The controller's host has been idle, so its time is old, and the map arrives in its receivers' past.
A check in `World::post` showed such packets at both seeds, and a backtrace of one showed this path. Wrong guess: that the swap of copies just before it was to blame.

**Fix.** Every host's time is brought up to the start of each window, and `World::post` refuses a packet for its receiver's past.
The first try brought only the controller's host up to date. The new check then failed at seed 97 of 200, where a controller's turn calls an idle agent: the same mistake in the other direction.

That failure first read as a wrong history, since the checker's verdict replaced the reason for which a trial had been cut short. It no longer does.

**Test.** The check in `World::post`, in every trial. A seed's history changes with the code, so those two seeds show nothing any more.
