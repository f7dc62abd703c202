# An open file changed its version

**Found by.** Independent testing of the fixes to the mount and to fsspec.

**How it showed.** A file that was open with "r+b" read half of each of two versions, and published a mixture. Another node had replaced it, and `touch` had then opened it here. Also, a mere creation hid another node's file from later writers.

**Cause.** A new writer made the name's one draft take the latest bytes, whoever had it open. A draft that was merely created never looked.

**Fix.** It takes them only if all its openers merely append. Otherwise the new writer gets a new draft, and the earlier one still follows this mount's renamings.

**Test.** `test_a_writer_keeps_its_version_when_another_opens_the_next` and `test_a_mere_creation_hides_nothing_from_a_later_writer`, in tests/python/test_mount_writers.py.

**Cost.** The earlier draft's changes [give `ESTALE`](../conflicts-on-the-mount.md), as between nodes.
