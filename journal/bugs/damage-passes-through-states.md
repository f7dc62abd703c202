# Damage changed optimizers' states under good checksums

**Found by** independent testing of writes, in two ways, and of copies.

**How it showed.** After a flipped bit in a server's page of zeros, a first step gave wrong rows and states. After one in a table's block, while the other copy's server was restarting, a write of all its rows set their inline states to zeros.
Reads of such a block gave `FF_CORRUPT` after three seconds, though the stopped server had a sound copy.

**Cause.** A step and a restore copied an unwritten block's bytes from that page, which no checksum guards. A write of all of a block's rows replaced a damaged block whole, padding included. And calls waited for a server that is down for only ten suspicions.

**Fix.** A step takes fresh zeros, and a restore has the page checked. A write says whether its region keeps states in the padding, and rows alone then replace no damaged block.
Calls on a damaged block wait for any server that is down, until it is back or forgotten, and `status` names it. Only one that the controllers took for crashed is still given up after ten suspicions. The disks, and writes that replace the block, don't wait for it.

**What remains.** Rows that are written to a *lost* block still give it fresh inline states, where a separate state reads as lost. Refusing that would leave no way to load such a table again in place.
Marking the states as lost would need a value that steps, the library and the repair of spare room all know. `Steps.RowsAloneGiveALostBlockNoFreshStates` is an expected failure.

**Tests.** `Steps.AFreshStateIsZerosThoughTheServersZerosAreDamaged`, `Steps.RowsAloneReplaceNoDamagedBlockThatHasTheirStates` and `SoundCopyWithASpare.IsWaitedForAsLongAsItIsInASave`.

**Cost.** One more byte in each write. A block with no sound copy gives timeouts in place of `FF_CORRUPT` while any server is stopped and not forgotten.
