# Two `put`s of one name could leave a mixture of both files

**Found by.** Independent testing of the commands.

**How it showed.** Two `put`s over an unsealed region of the same size both succeeded, and it then had blocks of each file, in 7 of 13 rounds. Every block was one of the two.

**Cause.** Such a `put` writes in place, as two programs might, and nothing orders writes of different blocks.

**Fix.** A `put` in place first takes a lock, which is an empty private region named `/lock/ID`. No region could have such a name before. The catalog allows one for each
region, to tenants that may write it, and ignores one whose tenant has lost that right. A second `put` waits up to a minute, and then fails with nothing changed.

At first this was left open, in the belief that a lock needs a lease of its own for a killed holder. Private regions already go on evidence that their process has ended,
which is the stronger rule: a lease would let a paused `put` write on after it had lost the lock. No message or record changed.

| option, weighed and not built | why not |
|---|---|
| Swap in a new region | It cuts off the programs that have the old one open, which the released `put` does not. |
| Read the region back, and fail if it differs | Two `put`s could never both succeed with a mixture, but any program that writes meanwhile would fail a sound `put`. |
| `flock` in the agents' folder | It keeps out only `put`s on the same host. |

**Test.** `test_two_puts_in_place_leave_one_file`, `test_a_put_waits_for_the_lock_until_its_holder_is_killed` and `CatalogTest.ARegionHasOneLockAmongThoseWhoMayWriteIt`.

**A killed holder.** Independent testing then ended a `put` while its path to the servers was down for 0.2 s. Its lock went at once, and its writes landed on the next `put`'s, in 2 of 10 tries.
An agent now keeps the lock of a process that has ended for a lease after it has cancelled the writes, which is as long as it can have vouched for them. The second test above requires that wait, and failed without it.

**Cost.** Two commits for each `put` in place, so it now fails while etcd is full or its tenant is at the limit of regions. If a node is lost for good in the middle of one,
others fail until an operator deletes the lock, and their message gives the command.
