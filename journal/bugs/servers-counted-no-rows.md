# Servers' counters left rows out

**Found by** watching `fairfetch top` beside a job that hinted scattered rows.

**How it showed.** The node took in 2,583 prefetched blocks a second, its links showed 0, and "share got" was empty. So nobody could check the shares of an embedding or graph job.

**Cause.** A server kept two counts of what it sent: whole blocks, which the metrics showed, and bytes, which only the drills read. Offers and drops had a third unit, the scheduler's slice of up to four blocks.

**Fix.** Only bytes on the link are counted, for what is sent, offered, promoted and dropped. The metrics show them as blocks' worth, as the node's already did, so their names stay.
New metrics in bytes would have left every existing dashboard wrong.

**Test.** `test_servers_count_rows_as_the_blocks_that_they_would_fill`.

**Cost.** A count of whole blocks can be up to 0.7% low, since blocks that travel together share a header.

**A wrong guess in its test.** It first counted at one server of two, and failed once under load. In 200 trials on a busy machine, a node sent a whole batch of a sealed table to one copy about four times in ten, so the test now adds up both.
Those batches use one link where they could use two, which may matter for speed.
