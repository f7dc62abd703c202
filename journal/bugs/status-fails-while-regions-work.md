# status called a running cluster stopped, and drain waited in silence

**Found by.** Independent testing with a recorded load.

**How it showed.** A restarted controller refused etcd. From a machine with no daemon, `status --json` ended with 1 and printed no JSON, while open
regions worked.

**Cause.** An answer with no map was taken for no answer.

**Fix.** `status` fails only if no controller answered, and prefers a controller that has a map. `drain` prints each problem once while it waits. The
same testing suspected that a host with most of the servers never counts as cut off: a controller that can't use etcd now also counts so if it hears
one host only.

**Test.** tests/python/test_troubled_daemons.py, which fails with the programs of c4b46dc. tests/control/drain_command_test.cpp and
`AHostWithMostOfTheServersCanBeCutOff` in tests/control/room_status_test.cpp failed with their fixes taken out.

**Cost.** With two hosts, one dead and etcd down, `status` shows the dead host's servers as unknown.

**Left open.** A controller that has just woken ignores closed links, so its `status` may show a dead server as up for one `suspect_ms`. That was not
reproduced.
