# A close on the mount failed for another writer's conflict, so an append was made twice

**Found by.** Reading the mount for what could fail `test_changes_on_two_mounts_add_up_as_on_a_local_disk`, which had failed once at a load of 68 and left no traceback.

**How it showed.** With four writers on each of two mounts, who repeat after `ESTALE`, six runs of six had some of their 240 appends twice or three times. No write was lost.
The old test has two writers on each, and passed 68 more times at loads of 60 to 125. So did 12 runs of the new load with two. That this was its failure is thus likely, but not shown.

**Cause.** A close found that its handle had changes, and then waited for the draft's mutex. Meanwhile another writer published them with its own, and a further change came that conflicted with the other mount's. The close published that one, and reported its `ESTALE`.
In the same way a late release could publish another's half-finished change.

**Fix.** A close, an unlocking, a release and an `O_SYNC` write decide whether to publish once they hold the mutex.

`fsync` vouches for all that has been written to the file, through any descriptor, so it must report any writer's conflict, as Linux reports any failed write-back.
For a descriptor whose appends are all published it now gives `EIO`, since `ESTALE` asks for a repeat. Changes in place keep `ESTALE`: most can be repeated safely, and programs rely on it. If the `close` that follows succeeds, that descriptor's own changes were published.

**Test.** `test_an_append_whose_close_fails_is_not_in_the_file`, with eight writers on each mount. It needs the race, so it may miss the bug, but it can't fail without it. `test_fsync_asks_for_no_repeat_of_an_append_that_is_in_the_file` needs none.

**Cost.** None.
