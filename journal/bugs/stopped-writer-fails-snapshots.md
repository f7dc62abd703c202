# A writer that stopped in a step failed every snapshot (partly open)

**Found by.** Independent testing of snapshots.

**How it showed.** A tenant with a grant to write began a step and stopped. Each of the owner's snapshots then timed out.

**Cause.** A claim lasted for as long as its call did, whoever made it.

**Fix.** Once a snapshot has waited for 5 s, an agent fails the open calls of grantees that hold it up for over 0.1 s, as a revocation would. That also covers a grantee whose long steps keep overlapping.

**Test.** `test_a_grantee_that_stops_in_a_step_fails_and_the_snapshot_does_not`.

**Cost.** Such a call gives `FF_WRITE_UNKNOWN`, and the snapshot may have a part of it, as of any call that fails. So does a grantee's step that spans a restart of its agent, since the next agent can't know.

**A short timeout.** A snapshot whose job has a timeout of under 4 s gives up before those 5 s, so a grantee still stops it. The patience would have to travel with `Cut` and `Hold`, which has not been tried.
`test_nor_does_a_snapshot_with_a_short_timeout` is expected to fail.

**Why the owner's own step still holds it up.** Let a step write row A and stop. Another program reads A, writes it to row B, and returns. A later snapshot must have B, since that call has ended, and so A, since it shows one moment. It then has half of the step.
So either the snapshot waits, or the step fails. Within one tenant the snapshot gives way, since a timeout loses nothing and half a step spoils a checkpoint. `test_an_owner_that_stops_in_a_step_fails_no_snapshot` is expected to fail.

The same choice lies behind three other limits:

- Calls that each take over 0.1 s and always overlap leave no moment, unless one of them is held for longer than the promised 0.1 s.
- A silent node may only be cut off, and its call may succeed until its timeout. A snapshot that went ahead sooner would have to fail that call. That holds for a grantee's node too, which could be shortened, and has not been.
- The gate holds a call for 0.1 s at most. A large call also takes longer while its tenant's share of the link carries the copies, which is why the aim for the whole call is 0.2 s.

**`replace` for several writable tables** stays refused. Their names now change at one moment, but a program that opens a checkpoint table by table can still open one before that moment and one after. Only a call that opens them all at once could end that.
