# `cluster down --erase` deleted a deployment's sealed files

**Found by.** Independent testing of the operator's tools.

**How it showed.** After a crash, a deployment's folder has only `server-N.sealed` and `server-N.owner`. `cluster up` founded a new cluster there, and `--erase` then deleted the last copies of a synced region.

**Cause.** `up` and `--erase` each had their own list of a daemon's files, and that of `up` was shorter.

**Fix.** One pattern names what daemons keep between starts. `up` founds no cluster beside any of it. The first try also refused a new disk that was mounted at `server-N.sealed`, so a folder with no files doesn't count.

**Test.** `LocalTest.NoClusterIsFoundedAmongFilesThatErasingItWouldDelete`.

**Cost.** None.
