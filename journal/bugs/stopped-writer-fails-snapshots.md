# A writer that stopped in a step failed every snapshot (open)

**Found by.** Independent testing of snapshots.

**How it showed.** A tenant with a grant to write began a step and stopped. Each of the owner's snapshots then timed out.

**Cause.** A claim lasted for as long as its call did, whoever made it.

**A fix that was undone.** Once a snapshot had waited for 5 s, an agent failed the open calls of grantees that held it up for over 0.1 s. That broke the promise that no write fails because of a snapshot, for any grantee whose
steps were merely long, and the snapshot then had half of such a step. It also did nothing for a snapshot with a timeout under 4 s. A timeout loses nothing, and the owner can end a grantee's step by revoking its grant.

**Test.** `test_a_snapshot_fails_no_grantees_step` failed with that fix. `SnapshotsAndAGrantee` and spec/snapshots.pml have the rule that stays: a call that loses its right claims nothing and fails, also with the next agent. Each has two planted bugs for it.

**Why a stopped step must hold it up.** Let a step write row A and stop. Another program reads A, writes it to row B, and returns. A later snapshot must have B, since that call has ended, and so A, since it shows one moment. It then has half of the step.
So either the snapshot waits, or the step fails. The snapshot gives way, since half a step spoils a checkpoint. `test_an_owner_that_stops_in_a_step_fails_no_snapshot` is expected to fail, and so is the same for a grantee.

The same choice lies behind three other limits:

- Calls that each take over 0.1 s and always overlap leave no moment, unless one of them is held for longer than the promised 0.1 s.
- A silent node may only be cut off, and its call may succeed until its timeout. A snapshot that went ahead sooner would have to fail that call.
- The gate holds a call for 0.1 s at most. A large call also takes longer while its tenant's share of the link carries the copies, which is why the aim for the whole call is 0.2 s.
  Keeping one batch of copies in flight beside writers, in place of eight, was tried on a busy machine. With 26 tables of 10 MiB the longest call fell from 140 to 60 ms. With 40 MiB each it stayed at 160 ms, and the snapshot took 6.5 s for 1.8, so it was dropped.

**`replace` for several writable tables** stays refused. Their names now change at one moment, but a program that opens a checkpoint table by table can still open one before that moment and one after. Only a call that opens them all at once could end that.
