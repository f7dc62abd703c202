# One start of a server from a lost history locked a restored cluster out

**Found by.** Independent testing of deployments.

**How it showed.** After a restore, a server was added with its old folder, and controllers refused etcd. They went on refusing once it had been emptied, until they were restarted.

**Cause.** A controller kept the most that any server had ever said, and not who had said it.

**Fix.** It keeps each server's word apart, and names the server. Once etcd has been vouched for, an id's next start ends that word.

**Test.** The end of `OldState.ABackupThatHasGoneOnIsRefusedOnceANewerServerReturns`.

**Cost.** None: a restart of the controller forgot as much.
