# A load that had lost blocks replaced a synced file

**Found by.** Independent testing of the operator's tools.

**How it showed.** The power failed during a `put`, which went on, exited 0 and freed the only whole version. A region that was created before such a loss and written after it read well, but failed every `sync` and never reached a disk.

**Cause.** Publishing didn't ask whether the region's shards had been reset since its creation.

**Fix.** The controller refuses to name such a region, with `FF_DATA_LOST`, in the commit that would have named it. The old version stays.

**Test.** `DisksTest.ALoadAcrossAPowerCutReplacesNothing`.

**Cost.** A load is also refused if it wrote every block after the loss, since the controller can't tell. It must start again.
