# A killed writer's half file replaced a later, synced one

**Found by.** Independent testing of the fixes to the mount and to fsspec.

**How it showed.** A writer was killed while its agent was down, and ran again on another node. When the agent returned, the half file took the name.

**Cause.** The kernel's release has no caller that could give up, so it waited out the outage and then published.

**Fix.** A release that follows an interrupted close, or that meets an outage, has the catalog [replace only its draft's version](mounts-that-append-at-once.md). If the name has another, the draft ends, unless it only appends.

**Test.** `test_a_writer_that_was_killed_in_an_outage_replaces_no_later_version`, in tests/python/test_mount_ended_writers.py.

**Cost.** None.
