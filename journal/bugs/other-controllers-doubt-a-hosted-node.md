# Other controllers gave up a version whose reader was known to live

**Found by** independent testing of open versions.

**How it showed.** One of three controllers shared the host of a stopped agent. After `reap_after_ms`, a creation took the room of a version that a program there had open.

**Cause.** The other two can't see that host's files, and asked their neighbour only which nodes it had links to.

**Fix.** A controller doubts no node's holds while another says that it shares that node's host.

**Test.** `ClaimsTest.NoControllerDoubtsANodeThatSharesAnothersHost`.

**Cost.** One call to each other controller, at each look, for each such node.
