# A late answer from etcd turns a creation's lack of room into an outage

**Open.**

**Found by.** Running the tests while etcd was stopped at random moments. It showed once, in `put`.

**Cause, from reading.** A creation that lacks room first looks for regions that its own earlier tries have left. `hidden_regions` asks each controller only once, for the sake of the sweep, which must not hold up an agent's stop.

**Fix that is left to try.** Give that call the caller's patience, as `NodeHolds::secure` has. Taking a failed look for "no leftovers" would give `FF_FULL` where room could be had.

**Test.** None yet.
