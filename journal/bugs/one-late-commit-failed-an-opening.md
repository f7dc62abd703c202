# One late commit failed the opening of a replaced version

**Found by.** Running the tests of the control plane while etcd was stopped for 0.3 to 1 s at random moments.

**How it showed.** Two tests that reopen over a hundred replaced versions got `FF_UNAVAILABLE`, "etcd does not answer", from a job whose timeout was 30 s.

**Cause.** The agent must store its hold on such a version before it answers. It used the call that its background thread uses, which asks each controller once. A commit that took over 300 ms thus failed the program's call.

**Fix.** The agent tries for 6 s, as it does for a program's other calls. Each try has a new record with a higher number, so a late copy changes nothing.

**Test.** `NodeHolds.AReplacedVersionOpensThoughEtcdIsLateOnce`.

**Cost.** With no controller, this step fails after 6 s. The step before it already did.
