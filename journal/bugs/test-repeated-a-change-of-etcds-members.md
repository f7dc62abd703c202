# A test repeated a change of etcd's members

**Found by.** One run of the release tests.

**How it showed.** `Folders.AnEtcdMemberThatWasLeftWithoutAVoteGetsIt` tried for a minute to remove a member.

**Cause.** The test dropped etcd's errors, so this is from reading it. It waited for a call to succeed. One that times out just after a member's death may take effect, and etcd then refuses every repetition. The product's own code looks at the list of members first.

**Fix.** The test waits for that list to show the change.

**Cost.** None.
