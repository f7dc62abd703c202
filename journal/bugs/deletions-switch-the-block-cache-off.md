# Deletions switched the block cache off

**Found by.** Independent testing of reads and pins.

**How it showed.** While a thread kept deleting scratch regions before it closed them, all 5,000 reads of another, cached region missed.

**Cause.** A deleted region's cached blocks are barred until a sweep has dropped them. Regions shared 64 bars, which were lifted only once no sweep was pending.

**Fix.** Each bar is counted, and lifted by the pass that leaves none of its region's blocks. There are 4,096.

**Test.** `Bars.KeepOnlyTheirOwnRegionsBlocksFromReaders`.

**Cost.** 16 KiB for each job, and one more load for each hit of a block.
