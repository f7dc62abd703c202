# Idle connections held up an admin port

**Found by.** It was a known issue of the last release.

**How it showed.** At a lone controller, every attach waited behind connections that sent nothing.

**Cause.** Each connection held one of a few threads, and no more were accepted past 128.

**Fix.** One thread reads and writes all connections, and checks each call's encryption. Only a call that passes reaches the handlers' threads.
`/ready` and `/metrics` have a thread each, since they take the daemon's locks. Past 512 connections with nothing under way, the stalest is closed.

**Test.** `IdleConnectionsHoldUpNoCall` and `SlowPagesHoldUpNoCall` in tests/control/admin_limits_test.cpp. Both fail with the old server.

**Cost.** Someone who opens 512 connections between a caller's challenge and its call can still make that attempt fail.

**What failed.** `/ready` was first answered on the connections' thread. A server holds its lock while it saves, so that would have stalled the port.
