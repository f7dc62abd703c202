# Under `run`, a parent could end well after its workers were ended

**Found by.** `test_a_full_cluster_ends_every_process`, once, under ThreadSanitizer.

**How it showed.** The pager said that the cluster was full, and the command exited with 0, though the manual says that every process ends with `SIGBUS`.

**Cause.** Reasoned from the code. The pager told all processes at once, and each is ended by a thread of its own. If the parent's was slow to get a core, the parent saw its children end, and returned first.

**Fix.** The pager tells the oldest first, and waits for it to hang up before it tells the next. All those waits together take 2 s at most, since a process may be stopped. A parent that is delayed for longer could still end well, so it is then killed before the next is told. Age was the order of the links, which an `exec` changes, so processes now go by their number of ancestors.

**Test.** The same one. It doesn't force that order, which `test_a_stopped_parent_does_not_outlive_its_ended_workers` does.

**Cost.** Such a parent ends with `SIGKILL`, not `SIGBUS`.
