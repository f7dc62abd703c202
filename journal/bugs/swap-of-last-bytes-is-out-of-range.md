# A swap of a region's last bytes was out of range

**Found by.** Independent testing of reads and pins.

**How it showed.** `ff_compare_swap` of the last 8 bytes of a region of 800 gave `FF_OUT_OF_RANGE`.

**Cause.** Both values travel as one range, and all of that was checked against the region's size.

**Fix.** Only the bytes that may change are checked.

**Test.** `WriteEdgesTest.ARegionsLastBytesCanBeSwapped`.

**Cost.** None.
