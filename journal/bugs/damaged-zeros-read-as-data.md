# A flipped bit in a server's page of zeros was served as data

**Found by** independent testing of the data path. One bit flipped in the frame that stands for every unwritten block. All such blocks and rows
then read with `FF_OK` and that bit, and a partial write copied it into a new block under a good checksum.

**Cause.** An unwritten block's checksum was computed from that frame's present bytes.

**Fix** (f4f612f). The frame is checked, and zeroed again if need be, before it is summed for a reader. A new block is made from fresh zeros.
Reporting `FF_CORRUPT` would have failed every unwritten block of the server until its restart.

**Test.** `UnwrittenBlock.IsZerosThoughItsServersZerosAreDamaged`, which failed on the code before.

**Cost.** A comparison of 4 KiB for each read of an unwritten block or row. Not measured.
