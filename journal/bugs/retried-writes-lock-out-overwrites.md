# Retries of stuck writes locked a tenant's other writes out

**Found by** independent testing of replication. New blocks raced for a full backup's last room, and the job tried its batches 100 times more.
Its overwrites of a healthy region then all failed.

**Cause.** Writes that waited for a doubtful block never expired, and filled the tenant's 64 MiB at the server. Waiting reads piled up too.
Adds did not wait but took a commit each, and after 65,535 of them the server turned every tenant away. That had only been suspected.

**Fix** (f4f612f). A block whose write the backup has turned down takes no more: they go back to their agents. Every quarter of a lease the
primary drops the patches whose [term](unknown-write-replaces-a-later-one.md) has ended, and sends old reads back. Applied patches never expire.

**Tests.** `RefusedBlock.GathersNoWritesThatWouldFillItsTenantsRoomAtTheServer` and `GathersNoCommitsThatOtherWritesWouldLack`. Both failed on
the code before, and do so every time, where the original case failed in two runs of six. With the fix, that case passed in both of the eight runs in
which any block raced for the last room. It often misses that race on the old code too.

**Cost.** A read that has waited for over a quarter of a lease is asked for again, which can add 5 ms.
