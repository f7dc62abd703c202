# A `sync` that failed still made its names count as synced

**Found by.** Reading the code.

**How it showed.** With one bad disk of two, a `sync` failed as it should. From then on none of the tenant's names could be replaced either, though none had ever been on disk.

**Cause.** The catalog marked the names when a sync began, so that no replacement could slip in while it ran.

**Fix.** They are marked once the sync has seen its regions on the disks. A region now inherits the lowest seal of those that it replaces, so the same commit protects any that have slipped in, and the sync then waits for just those. It can't be starved, since later replacements are on disk before they get the name. The sync of one region does the same for its name. `drain`'s wait for the disks marks nothing.

**Test.** `test_a_sync_that_fails_holds_up_no_replacement`, `DisksTest.ASyncWaitsForWhatHasReplacedItsRegionsMeanwhile` and `spec/synced_names.pml`.

**Cost.** One more member in a region's record, and one pass over the catalog when a sync ends beside new seals. A sync that fails while it waits for such successors leaves its marks.

**What was weighed.** A caller that takes its marks back can't if it is killed or the controllers are away, and would take back those of another sync.
