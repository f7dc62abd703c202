# A read gave FF_DATA_LOST after the block had been written again

**Found by** independent testing of the coherence protocol. A lost block was written whole, and that was acknowledged. A read that
began afterwards still gave `FF_DATA_LOST`.

**Cause.** Reads of one block share a request. A block that is sent makes the node a sharer, so a write waits until the node has
dealt with it. A refusal does not, yet it was given to every read that had joined meanwhile. `FF_CORRUPT` had the same flaw.

**Fix.** A fetch remembers how many of its readers came before its request was sent. Only those get either error, and the others
ask again. Asking again for everybody would never end on a block that stays lost. Gathers were right already: they read a skipped
piece's block afresh.

**Tests.** `LateReader.*` in the simulator holds the answer back while the block is written. Both failed before the fix, with
`FF_DATA_LOST` and `FF_CORRUPT`.

**Cost.** A late reader of a block that is still lost takes another round trip.
