# A renaming that was given up left the mount's open files behind

**Found by.** Independent testing of the fixes to the mount.

**How it showed.** `mv run done` got Ctrl-C while the controller was paused. The folder was renamed, but the closes of its open files then made `run` again. A file's renaming had the same gap.

**Cause.** `EINTR` left the change in doubt, and the drafts kept their old paths.

**Fix.** Once a renaming that moves or replaces a draft has been sent, only the mount's end stops the wait for its outcome.

**Test.** `test_a_killed_caller_leaves_no_open_file_behind`. A first form paused the controller before the call, and passed without the fix.

**Cost.** Such an `mv` can't be killed until the cluster is back or the mount ends. To answer at once and finish in the background would let it replace a file long after it had ended.
