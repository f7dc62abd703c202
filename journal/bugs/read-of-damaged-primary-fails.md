# A read of a damaged primary failed though the backup was sound

**Found by** independent testing of the handling of damaged blocks.

**How it showed.** One bit flipped in the primary's copy of a writable block. Every read gave `FF_CORRUPT`, until a move or a restart happened to mend it.

**Cause.** Only the agent checked a plain read's checksum, and it told nobody. A damaged sealed block was read from the other copy, and also stayed damaged.

**Fix.** The agent names the block to the server in a `Damaged` message, and asks again behind it on the same lane. The server checks its copy, and
mends it as it does any other damage. A read fails once the server says that no sound copy can be had, or a second answer is damaged too.

Two options were dropped on paper. Checking at the server costs every read a checksum. Reading a writable block from the backup could give a write that is unfinished.

**Test.** `DamagedRead.*` in the simulator. The first was an expected failure. `LateReader.OfADamagedBlock` needs a read that fails, so it now damages both copies.

**Cost.** None for a sound block. A damaged one takes about 5 ms to read.
