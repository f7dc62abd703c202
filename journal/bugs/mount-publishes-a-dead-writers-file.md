# A killed writer's half file replaced a later, synced one

**Found by.** Independent testing of the fixes to the mount and to fsspec.

**How it showed.** A writer was killed while its agent was down, and ran again on another node. When the agent returned, the half file took the name.

**Cause.** The kernel's release has no caller that could give up, so it waited out the outage and then published.

**Fix.** A release that follows an interrupted close, or that meets an outage, checks before each seal that the name still has its draft's version. If not, the draft ends.

**Test.** `test_a_writer_that_was_killed_in_an_outage_replaces_no_later_version`, in tests/python/test_mount_ended_writers.py.

**Cost.** One lookup in such a release. The check and the seal are two steps, so a replacement between them is still lost.
