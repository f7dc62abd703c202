# A snapshot's `sync` ignored its optimizer's state

**Found by.** Independent testing of the disks.

**How it showed.** `region.sync()` succeeded though a segment of the state was lost, and the snapshot could not be restored.

**Cause.** It looked at one region's id.

**Fix.** It waits for the table's states too, and fails for their losses.

**Test.** `DisksTest.ASnapshotsSyncCoversItsOptimizersState`.

**Cost.** None.
