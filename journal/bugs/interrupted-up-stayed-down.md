# No `cluster up` mended one that was interrupted after a power cut

**Found by.** Independent testing of the operators' tools.

**How it showed.** Ctrl-C came once the last agent had started. The next `up` said "already running", and reads of synced regions timed out.

**Cause.** `up` forgets killed servers while it waits for their successors. If every daemon was running it waited for nothing.

**Fix.** It also goes through its steps if a server says that it has yet to join.

**Test.** `test_up_forgets_killed_servers_though_their_successors_all_run`.

**Cost.** One call to each server. Having started nothing, it still ends with "already running".
