# Files that the mount refused at their close were lost in silence

**Found by.** Independent testing of the mount.

**How it showed.** Past the quota, DuckDB's `COPY` and pyarrow's `write_feather` succeeded and left no file. So did a shell's `echo` to a name with U+0085.

**Cause.** Only the publication asked the cluster for room and for the name, and those programs ignore what `close` returns.

**Fix.** A creation makes a hidden region, and each write makes it large enough first. It grows ahead of the file, or exactly once that is refused. If it is not too large it becomes the version. Otherwise the version's region [takes its place](mount-gives-up-room-at-close.md).

**Test.** `test_a_write_past_the_quota_is_refused_and_ends_its_draft` and `test_what_has_been_written_keeps_its_room`, in tests/python/test_mount_faults.py. `test_a_bad_name_is_refused_when_it_is_opened`, in tests/python/test_mount_writers.py.

**Cost.** One more commit for a file of one write, and about 60 for a GiB. A growing file takes up to 1 MiB or an eighth more of the quota.

**Missed at first.** Every refusal ended the draft, and so dropped what other writers had added to it. `test_a_refused_write_drops_no_other_writers_change` has that case.
