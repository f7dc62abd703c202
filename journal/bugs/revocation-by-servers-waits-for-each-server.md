# A revocation by way of the servers takes 6 s for each of them

**Found by** independent testing of the revocation fixes.

**How it showed.** One controller of three was paused, and a node was cut off from all three. `region revoke` succeeded, and the job's writes landed for 41 s with 6 servers, in 3 runs of 3. With no paused controller it took 4.2 s.

**Cause.** A server waits 1.5 s for the hung controller before it asks the next. The agent gives the server the same 1.5 s (`ask_rights`), so it gives up just before the answer, and later asks another server, which has yet to learn the same.

**Open.** No fix has been tried, and it has no test. The relayed question needs the time of a call to each controller, and one more.

**Since then** [the map itself ends rights](../ending-rights.md), and the relayed question is gone.
