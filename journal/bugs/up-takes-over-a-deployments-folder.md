# `cluster up` took over a deployment's folder

**Found by.** Independent testing of the operators' tools.

**How it showed.** `FAIRFETCH_DIR` named a stopped deployment's `directory`. `up` wrote a cluster file there and failed, and `down --erase` then
deleted the saved data.

**Cause.** Only a `cluster.toml` marked a folder as taken, and a deployment's is elsewhere.

**Fix.** With no cluster file, `up` refuses a folder that has saved data, a mark, an agent's roll or a held lock, before it writes anything. A local
cluster that has lost its file is known by etcd's stamp.

**Test.** `Folders.UpLeavesADeploymentsDataAlone` and `UpLeavesADeploymentsDaemonsAlone`. With the check reverted the first fails, and the second
never ends, as `up` waits for the other cluster's daemon.

**Cost.** None.
