# Applying an add at most once

**Problem.** A copy kept the lowest sequence that each write had been given, and took a retry as applied once its block had reached that
sequence. That is sound for whole blocks: a later write makes the retried one moot. I gave the old Spin model adds in place of
writes, and it lost one in 25 steps, with two servers and no crash. Server 0 applies add A as sequence 1 and can't replicate it. Server 1
takes over, applies add B as sequence 1, and its block replaces server 0's, which keeps its record of A. Server 0 takes over again, and
acknowledges A's retry for a block that holds only B.

| option | why not, or why |
|---|---|
| Never retry an add that was sent | At most once, trivially. But every failover would end in `FF_WRITE_UNKNOWN`, after which a caller can't repair an add. |
| One record for each write and shard | Fills and merges take the highest version block by block, so no statement about a shard stays true. |
| A record travels with its block only while that is doubtful, and is permanent afterwards | Broken on paper. An old primary may hold as doubtful what its backup took as committed. The backup builds on it and dies, and the merge then drops the only record. |
| Join the records of both versions | Spin breaks it (`WITHOUT_REPLACING_RECORDS`), and so does the simulator. |
| **A version lists the writes in it, and the list is replaced with the block** | Exact by induction: a backup patches only the very version that the primary patched, and otherwise takes the block with its list. Chosen. |

The model holds with adds for up to 25 million states, and with whole writes for 53 million. It also showed that agents no longer need both
leases to send a write safely. They still wait for them, because a write that was never sent can end as `FF_TIMEOUT`.

**Cost.** A list for each block would be a hash insertion for each row. Instead a write appends 12 bytes a block to its own record, and
records are indexed by block only when a retry or a whole copy asks. A first try can arrive after its retry, so a record remembers
that it has been retried.

**Forgetting.** The old floor was the node's lowest pending id, so one stuck write kept all later records: at ten million rows a second,
gigabytes within one timeout. Now each pending write has a slot, as in NFSv4.1's sessions, and the next write there ends the record.
Floors don't travel with blocks. That is safe only if a server forgets nothing on the word of an agent whose map is newer than its own: it could
otherwise hand a block without the record to a primary that a delayed try has yet to reach. The model leaves forgetting out, and the simulator has it.

**Checking.** Counters need a checker of their own, and one unknown add blinds it to one duplicate for ever. So each cell has one writer,
who moves to a fresh cell after an unknown outcome. Cells are then registers with unique values, which the existing checker takes.
