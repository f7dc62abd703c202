# A million records in etcd, and names as paths

**The problem.** Each region had a key. etcd takes 128 keys in a commit, and can tell what has changed only by reading all its keys. After any deletion, the other controllers listed everything again.

| option | verdict |
|---|---|
| etcd's watch | Not built. It needs a streaming client, and history that the controllers' own compaction drops. |
| Many small files in one region | Not built. Deleting a file would then free nothing, and grants and versions would need a second form. |
| 32 neighbouring ids in one key, and each commit's edit under its number | Chosen. A million regions take 31,000 keys. A standby reads the head and the new entries in one request, and checks them against the head's digest. |

The digest is over records and not keys, so the records of earlier formats need no migration: one moves into its page when it next changes.
A controller that starts reads the keys in parts while others commit, and applies the log over what it has read.
The price is that one change writes its whole page, 2 KB on average with short names.

## Names

`TENANT/NAME` had to keep working, and yet no tenant may change what another's name means. So the asker's own folder wins, and only then is the first part taken for a tenant, which only an operator can add.
A leading `/` settles it, which a mount needs for a folder that is named like its tenant. A grantee who writes to `OWNER/NAME` was refused before, and now makes a folder of its own.

A renaming rewrites the region's replaced versions in the same commit, so that they stay open and go with the new name. Renaming a folder would be a commit of any size, and is not offered.

Growth is enforced as a deletion is, and not as a renaming. An agent that knew only the old size could write all of what it took for a lost last block, and turn the bytes beyond into zeros.
