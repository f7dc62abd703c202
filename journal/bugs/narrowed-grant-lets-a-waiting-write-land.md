# A write that waited in the agent landed after its grant was narrowed

**Found by.** Independent testing of the catalog and of access.

**How it showed.** A server was paused, so a grantee's write waited unsent. Its grant was narrowed to reading. Five seconds later the server resumed, and the write succeeded.

**Cause.** The right was checked only when a write started. A full revocation did end pending writes, but reported a sent one as unknown at once, while a server could still apply it.

**Fix.** Both now wind such writes up, as a timeout does. One that was never sent gives `FF_READ_ONLY` or `FF_DENIED`, and a sent one is unknown once no server will apply it.

**Test.** tests/sim/revoked_write_test.cpp.

**Cost.** A revoked job hears of a sent write up to a lease later.
