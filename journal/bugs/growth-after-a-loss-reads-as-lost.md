# What a region grows by after a loss reads as lost (open)

**Found by.** Independent testing of the core.

**How it showed.** Both servers were killed, and the program wrote its region again. It then grew the region, and reads and partial writes of the new bytes gave `FF_DATA_LOST`, 3 times of 3.

**Cause.** The map keeps a loss by shard and region id, with no size, so a server can't tell a block that was lost from one that came later.

**Not tried.** Servers would need each region's size at the reset, in reads, writes, cuts and seals. Or the growth could write its new blocks whole.

**Test.** `test_what_a_region_grows_by_after_a_loss_is_not_lost` is expected to fail.
