# With many shards, the map outgrew a request to etcd, and the cluster never started again

**Found by.** Independent testing of the operator's tools.

**How it showed.** With 16,384 shards, all servers lost their memory three times. The map grew from 213 KB to 0.93 and 1.2 MB, and the third could not be committed: "request is too large". No server joined.

**Cause.** The fix that lets [saved data come back](../../docs/design/protocol.md#lost-shards) keeps up to 8 eras for each shard. Nobody had multiplied that by the limit on shards. etcd takes 1.5 MiB in a request.

**Fix.** A map of over 1 MiB is deflated, with the library that already gives the checksums. Incarnations are random and don't shrink, so past 4,681 shards each also keeps fewer eras, down to 3.
The oldest and the newest always stay. With every other limit reached too, and twelve cuts:

| shards | plain, MB | stored, MB |
|---|---|---|
| 4,096 | 2.18 | 0.66 |
| 8,192 | 2.75 | 0.73 |
| 16,384 | 3.40 | 0.72 |

Fewer eras alone would not do, as the table's middle column shows. Storing the map in several commits was weighed and not built: every commit is one decision on one revision, and etcd's check for
alterations counts on that. Raising etcd's limit would be an option, not a fix.

**Test.** `LargeMap.FitsInOneRequestToEtcdAfterAnyNumberOfResets`.

**Cost.** In such a cluster, saves from between its first and its last loss of everything are given up sooner. A controller of 0.2.0 can't read a deflated map.
