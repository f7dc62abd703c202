# `status` missed a full etcd

**Found by.** Independent testing of the controllers.

**How it showed.** Another program filled etcd, and `status` had no problem until some commit failed.

**Cause.** Only a failed commit showed it, and an idle controller makes none.

**Fix.** Once in two leases the controller sends a write whose condition never holds. etcd checks its quota first. An empty commit would have shown
the same, but no backup would stay good for longer than a second.

**Test.** `AnIdleControllerNoticesAFullEtcdAndCommitsNothingToLearnIt`, in tests/control/etcd_neighbour_test.cpp. It was written first, and failed.

**Cost.** One entry a second in etcd's log for each controller.
