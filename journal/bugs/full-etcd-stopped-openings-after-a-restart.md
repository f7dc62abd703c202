# While etcd was full, a restarted controller opened nothing

**Found by** independent testing of the operator's tools.

**How it showed.** With etcd's quota used up, the controller was restarted. Every opening then gave `FF_UNAVAILABLE`.

**Cause.** A controller erases another's token before it opens anything for a node, since that one may only be paused, and would free what the node opens. Erasing is a commit.

**Fix.** A token shows its controller's *seat*: the boot, the network namespace and the address at which it listens. Whoever has that seat now knows that the token's maker has ended, and leaves the token. A commit that the dead one left on its way was decided before, and any later change voids it.

**Test.** `FullEtcd.RegionsAreOpenedAfterTheControllersRestart`.

**Cost.** A token has 31 random bits, where it had 63.

**What remains.** After a reboot, in a new container or on another host, nothing shows that the old controller has ended: the expected failure `FullEtcd.RegionsAreOpenedAfterTheControllerRestartsAtAnotherAddress`.
A full etcd still takes deletions, so a token under a key of its own could be erased. But every change must rewrite the head, by which controllers follow each other and notice alterations. That was not built.
