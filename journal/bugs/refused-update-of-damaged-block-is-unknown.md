# A refused update of a damaged block ends as unknown

**Open.** The status is wrong. No data is.

**Found by.** Independent testing of the handling of damaged blocks.

**How it shows.** A server is drained and taken back, so that shards change epochs. A bit flips in both copies of 32 blocks, and a job adds to each
with every server up. 29 adds give `FF_WRITE_UNKNOWN`, although none of them was applied. docs/protocol.md promises `FF_CORRUPT`, which they get if the
damage was found first. So the program isn't told to write the block whole, and can't tell that repeating the add is safe.

**Cause.** While a primary asks the other copy for a sound block, `Mender::objection_to` refuses the update with `kRetry`. In a `Written`, that reason
also stands for a block of an abandoned commit, which may have taken effect. So `Writes::on_written` resends every such block as a retry, and
`note_failure` turns any later refusal of a retry into `FF_WRITE_UNKNOWN`. By the finder's reading, a block that is put off for another cause and then
refused with `FF_FULL` ends the same way. Nobody has shown that.

**Proposed fix, not tried.** Add a reason for a block that this message did not apply. The primary gives it for an objection to a new update, for a
shard that isn't open, and in `refuse_left`. The agent resends such a block with the `is_retry` that its part had, as it does for one that awaits room.
Only the blocks of an abandoned commit keep `kRetry`.

**Why it is open.** That changes the write protocol, where a mistake applies an add twice or calls an applied one refused. It was found too late to
take such a change through the simulator's seeds and the fault tests.

**Test.** `RefusedUpdate.OfADamagedBlockIsKnownNotToBeApplied`, in tests/sim/refused_update_test.cpp, is an expected failure: the first add gives
`FF_WRITE_UNKNOWN`. It also checks that the next gives `FF_CORRUPT`, and that writing the block whole mends it.
