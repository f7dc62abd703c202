# An altered etcd went unseen until the controller restarted

**Found by.** Independent testing of the controllers.

**How it showed.** Another program deleted a region's record. The controller went on committing, so the last good backup went out of date, and it
refused etcd at its next start.

**Cause.** Records were listed only when the head had changed.

**Fix.** Every answer from etcd has its revision, which each write raises by one. If it has risen by more than the controller's own commits, the
controller lists what changed under its prefix, at most once in two leases. Mending the record from memory was rejected: it would overwrite or delete
what another program wrote.

**Test.** `ARecordThatIsDeletedIsNoticedWithNoRestart` and `ARecordThatIsChangedIsNoticedUntilItIsPutBack`, in tests/control/etcd_neighbour_test.cpp.
They were written first, and failed.

**Cost.** Nothing while etcd is the cluster's alone. Otherwise one listing a second for each controller.
