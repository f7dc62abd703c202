# One renaming of a folder took effect twice

**Found by.** Independent testing of the fixes to the mount.

**How it showed.** An agent was killed after the commit of `mv inbox batch`. Another node moved `batch` away and made a new `inbox`, which then became `batch` too.

**Cause.** The mount repeated the call by name, and looked for its regions only after a refusal.

**Fix.** It repeats the call only while some of the regions are still in the old folder. If they are in neither folder it gives `EIO`, as it does for a file.

**Later.** [The mount chooses the call's id](../renaming-a-folder-in-one-commit.md#repeats), so the catalog's receipt answers a repeat, and the looking is gone.

**Test.** `test_its_repeat_takes_no_other_folder_of_that_name`. A first form paused etcd to hold the commit, and passed without the fix.

**Cost.** One listing for each repeat.
