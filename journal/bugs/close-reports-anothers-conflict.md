# A close on the mount failed for another writer's conflict, so an append was made twice

**Found by.** Reading the mount for what could fail `test_changes_on_two_mounts_add_up_as_on_a_local_disk`, which had failed once at a load of 68 and left no traceback.

**How it showed.** With four writers on each of two mounts, who repeat after `ESTALE`, six runs of six had some of their 240 appends twice or three times. No write was lost.
The old test has two writers on each, and passed 68 more times at loads of 60 to 125. So did 12 runs of the new load with two. That this was its failure is thus likely, but not shown.

**Cause.** A close found that its handle had changes, and then waited for the draft's mutex. Meanwhile another writer published them with its own, and a further change came that conflicted with the other mount's. The close published that one, and reported its `ESTALE`.
In the same way a late release could publish another's half-finished change.

**Fix.** A close, an unlocking, a release and an `O_SYNC` write decide whether to publish once they hold the mutex.

`fsync` vouches for all that has been written to the file, through any descriptor, so it must report any writer's conflict, as Linux reports any failed write-back.
If the `close` that follows succeeds, that descriptor's own changes were published.

**Test.** `test_an_append_whose_close_fails_is_not_in_the_file`, with eight writers on each mount. It needs the race, so it may miss the bug, but it can't fail without it. `test_fsync_asks_for_no_repeat_of_an_append_that_is_in_the_file` needs none.

**Cost.** None.

## The rest of the kind

That fix, and `EIO` from `fsync` for appends, left the cause in place: a publication for any writer takes along the changes of all. So `write`, `ftruncate`, `fsync`, `msync`, an unlocking and the `close` of several writes could each give `ESTALE` with a part of the change in the file. Reasoning found it, and three steps show it: one writer writes, another publishes, and the first writes again while another node changes the file.

**The rule.** `ESTALE` from a call that changes or publishes means that nothing which the descriptor has changed since its last successful flush is in the file, or will be. Otherwise the conflict gives `EIO`. The draft notes for each opening whether a publication has taken along changes that no call of its own has confirmed, and all such calls pass through `for_writer`.

Stating the rule showed three more cases:

- The kernel doesn't say whose mapping has changed a page, so it counts for all who have the file open to read and write.
- A refused truncation leaves the descriptor's earlier appends, which its `close` then publishes.
- A node that was cut off during a seal may not know whether that took effect. This one has no test.

`fsync` also let go of the draft between its publication and its check, so it could fail for a change that came after it. It now keeps the lock.

| Option | Outcome |
|---|---|
| Publish only the caller's changes | Not built. Writers on one mount read each other's bytes and share mapped pages, so their changes can't be told apart. |
| Let `fsync` succeed if the caller's own changes are all published | Not built. It would confirm a file whose earlier writes, through another descriptor, are lost. It would not help a change that is half published either. |
| `EIO` only for appends | The first try. It took changes in place for repeatable, which an increment is not. |
| **`EIO` whenever a part may be in the file** | Kept. |

**Tests.** Those of tests/python/test_mount_partial_changes.py need no race. `test_the_error_of_a_conflict_says_whether_a_part_is_in_the_file` checks each error of 16 writers against the file.

**Cost.** A program whose change is safe to repeat may now get `EIO` where `ESTALE` had served it, if it shares the file with another writer on its mount. `test_changes_on_two_mounts_add_up_as_on_a_local_disk` was such a program. It now reads the file after `EIO`, and still accepts none for a write-only descriptor's single write or append.
