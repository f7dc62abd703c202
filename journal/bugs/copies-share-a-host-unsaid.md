# Both copies came to one host, and status said that all was well

**Found by.** Independent testing of the control plane.

**How it showed.** Two hosts had two servers each, and were well filled. After one server's death about 54 shards had both copies on the other host.
`status` was balanced, and that host's restart lost them.

**Cause.** Room was counted by servers, so regions were admitted that fit only with copies on one host. Placement then rightly preferred that to a
single copy, and `status` knew nothing of hosts.

**Fix.** `room_blocks` counts by hosts, and takes the least of the present servers and of each single death. `drain` counts in the same way. Copies
can still share a host after further deaths, or with regions that an earlier release admitted. So `status` counts such shards as degraded while two
hosts are up, is not balanced, and names a problem once no move is left to try. `is_degraded` itself is unchanged, since `rebalance` waits for it, and
is what parts the copies.

**Test.** `FollowsTheHosts` and `FitsOnTwoHostsBeforeAndAfterAnyDeath` in tests/controller/promised_room_test.cpp, and
`CopiesThatShareAHostAreDegradedOnceThereIsAnother` in tests/control/room_status_test.cpp. They failed with the lines that look at hosts disabled.

**Cost.** Less room where few hosts have several servers: two hosts with two servers of 256 MiB promise 230 MiB, not 346. One host, and one server on
each host, keep their room. Existing regions stay.
