# `drain` said that its server had restarted

**Found by.** Independent testing of the operators' tools, once, on an overloaded machine. The cause came from reading the code, and gives the same message.

**How it showed.** "server 2 restarted, or its drain was cancelled", while the drain went on.

**Cause.** One controller took the change, and `status` then came from another that had not read etcd since.

**Fix.** `status` says whether its controller read etcd after it was asked. Only such an answer can show that a drain has been called off.

**Test.** `test_a_drain_is_not_ended_by_a_controller_that_has_yet_to_hear_of_it`.

**Cost.** While etcd is away, `drain` does not hear of a cancellation.
