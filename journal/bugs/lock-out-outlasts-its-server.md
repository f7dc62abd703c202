# One start of a server from a lost history locked a restored cluster out

**Found by.** Independent testing of deployments.

**How it showed.** After a restore, a server was added with its old folder, and controllers refused etcd. They went on refusing once it had been emptied, until they were restarted.

**Cause.** A controller kept the most that any server had ever said, and not who had said it.

**Fix.** It keeps each server's word apart, and names the server. Once etcd has been vouched for, an id's next start ends that word.

**Test.** The end of `OldState.ABackupThatHasGoneOnIsRefusedOnceANewerServerReturns`.

**Cost.** None: a restart of the controller forgot as much.

**Two gaps in that fix**, found by independent testing of restores. `MissedHost.IsMendedByEmptyingItsServer` has a case for each, and both failed before the change.

- If the server spoke before the controller's first commit, etcd was never vouched for, so its word never ended. A word now belongs to an incarnation. It ends once another has the id and
  it has been silent for `suspect_ms`, so a second process of the id can't talk over a live witness.
- The state machine kept its own note of the newest map that any server had shown, and proposed nothing below it. After the repair no server was replaced, and `status` showed no problem. That note
  is now each server's, and ends with its incarnation.
