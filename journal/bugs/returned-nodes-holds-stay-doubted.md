# A node that had come back still lost its open version

**Found by.** Independent testing of the catalog's fixes.

**How it showed.** A node was cut off for longer than `reap_after_ms`. It came back, and its program read its replaced version again. Later a creation past the quota succeeded, and the program got `FF_NOT_FOUND`.

**Cause.** An agent stores its holds only when they change, and didn't know that the catalog had doubted them.

**Fix.** A controller that hears such a node again ends its leases, as a controller's restart does. The agent then lists what it has open, and stores its holds whenever it is told that one of them is of a replaced version.

**Test.** `VanishedNodeTest.OnceItIsBackItHoldsItsVersionAgain`. Its controller restarts, so it covers the agent's part alone. The controller's was checked on a node in a network namespace of its own.

**Cost.** One more commit when a node that holds replaced versions turns to another controller.
