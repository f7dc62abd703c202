# The writer of an unlinked file replaced a later one

**Found by.** Reading the mount's code.

**How it showed.** A file was open to be rewritten, and was replaced elsewhere and then unlinked. A new file of its name was renamed, and the old writer's close replaced that.

**Cause.** Drafts of earlier versions stayed listed under the old name after an unlink or a rename, so the next rename took them along.

**Fix.** They leave that list with the name.

**Test.** `test_the_writer_of_an_unlinked_version_replaces_no_later_file`, in tests/python/test_mount_writers.py.

**Cost.** None.
