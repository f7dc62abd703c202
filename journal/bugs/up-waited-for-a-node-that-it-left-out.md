# `cluster up --nodes 1` waited for the node that it had left out

**Found by.** Independent testing of the operators' tools.

**How it showed.** A local cluster of two nodes was killed, and its folder was copied. `up --nodes 1` then failed after 100 s, since every shard waited for node 1, which the cluster file no longer had.

**Cause.** A copied folder doesn't prove that the old servers have ended. So shards start anew only once each node that may still be using those has been heard.

**Fix.** `up` also starts each agent that it leaves out and that has left its socket behind, as only a crash does. Once the cluster is healthy it stops them cleanly, and takes them out of the file.

**Test.** `test_up_waits_for_no_crashed_node_that_it_leaves_out`.

**Cost.** Those agents run for a moment. A copy that skips sockets, as `tar` makes, still needs one `up` with all the nodes, which the error says.
