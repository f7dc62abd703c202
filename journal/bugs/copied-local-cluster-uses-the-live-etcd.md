# A copy of a local cluster's folder acted on the original

**Found by.** Independent testing of the operators' tools.

**How it showed.** After `cluster start server 0` and `cluster up` in the copy, its controller used the original's etcd, and `region delete` there deleted the original's region. In a copy of a running cluster, that command needed no start at all.

**Cause.** The cluster file has etcd's absolute path and the daemons' ports, and the copy has the secret. Only an `up` with nothing running writes the file anew. A relative path for etcd would have left the ports, and the files of earlier releases.

**Fix.** The path in the file tells which folder it was written for. If that is another with the same founding, daemons, `cluster start` and operators' commands refuse until `up` has written it anew. A stopped cluster's commands also refuse if another program has its controller's port, which a copy may get by chance. Every `cluster` command refuses a copy whose `etcd/` or locks are links to the original's: `--erase` would have deleted its records.
The first try went by the path alone, and refused two clusters that share an etcd on purpose, which two of `EtcdTest` showed.

**Test.** The first four in tests/python/test_local_folders.py. Each fails without the fix.

**Cost.** A moved folder needs `up` before `start`. A running cluster's folder may still be used at another path, and a cluster file that is copied alone still leads to the original.

**Left.** By reading: a daemon that is started by hand in a stopped cluster doesn't check whether a copy has since been given the same block of ports, one of 680.
