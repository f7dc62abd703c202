# Changes failed after 6 s at a controller that was only busy

**Found by** a review of the limits of the catalog.

**How it showed.** When calls waited over 1.5 s at the controller, they failed with `FF_UNAVAILABLE`, though their deadlines were far later.

**Cause.** Each try expired after 1.5 s, and the next joined the end of the same queue. The caller gave up after four.

**Fix.** A try that a controller has taken and let expire makes the next three times as long, up to 12 s, and renews the caller's patience, up to its deadline. A client starts each call from what its last one needed. A controller that is dead, paused or without etcd takes no call or refuses it at once, so those still fail after 6 s.

**Test.** `BusyController.IsWaitedForUntilTheCallersDeadline`, which failed before.

**Cost.** If a busy controller is killed with a change in hand, the caller waits up to 12 s for that copy to expire, and not 1.5 s.
