# Tests gave etcd 300 ms for their own calls

**Found by.** Running the tests of the control plane while etcd was stopped for 0.3 to 1 s at random moments, as a busy disk holds it up.

**How it showed.** 42 of 335 tests failed, nearly all with "etcd does not answer".

**Cause.** Tests back up, restore and alter etcd through `EtcdClient`, whose first try lasts 300 ms, since a controller tries again. The tests did not.
They also took a controller's "etcd does not answer" for its verdict on a call, and read figures from a status that no controller had given.

**Fix.** `tests/control/patience.h`. A test's own client waits as long as etcd does. A call that has had no answer is sent again, until it has a result or a refusal, which is judged as before.
The daemons keep their timeouts. `EachFailureHasItsOwnWords` still makes single tries, since timeouts are its subject.

**Cost.** None.
