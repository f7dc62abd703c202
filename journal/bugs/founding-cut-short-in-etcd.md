# A founding that was cut short while etcd first started was never finished

**Found by.** Independent testing of the operator's tools, twice.

**How it showed.** After Ctrl-C between the starts of two members, each `cluster up` said that most had lost their data. A lone member that was killed as it made its log never elected itself.

**Cause.** Any member's folder counted as a cluster's data.

**Fix.** `up` empties etcd if the file `founding` exists, no controller runs or has a mark's file, and no server has saved data. A controller makes that file before it asks etcd, so nothing can have been stored.

**Test.** `Folders.UpFinishesAFoundingThatHadStartedOnlyOneMemberOfEtcd`, which also shows that the same folder is refused without `founding`.

**Cost.** None.
