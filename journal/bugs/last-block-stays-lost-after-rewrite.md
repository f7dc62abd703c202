# A region's last block stayed lost after all its bytes were written again

**Found by** independent testing with a recorded load. After a machine's restart a program wrote every row of a lost region in one scatter. The
region ended within a block, and that block gave `FF_DATA_LOST`. No scatter could mend it.

**Cause.** "Whole" meant a first patch of 4,096 bytes. Ranges that covered a block out of order failed likewise, and so did damaged blocks.

**Fix** (f4f612f, d87d9f2). A write carries its region's size and layout. If a block is lost or damaged, and the patches set all that the region
has of it, the primary turns them into one whole block, padded with zeros. Padding at the agent would have wiped the bytes past the end of a
sound block, which a block write may have set.

My first version took every block of a padded region for equally long. The first is full, so mending it would have accepted too little.

**Tests.** `RuinedBlock.IsMendedBy*`, for lost and damaged blocks. All four failed on the code before.

**Cost.** 12 bytes in each write.

**Left.** The ranges must come in one message. A batch is cut into messages between blocks, unless one block has 64 KiB of patches.
