# Renaming a folder of any size in one commit

**Problem.** Names are stored flat, one in each region's record, and a commit of etcd holds a few hundred records. So a folder moved by [intents](many-names-at-one-moment.md) of 4,096 names each, which the mount sent one after another.
Others saw it half moved, a killed mount left it so, and two nodes that renamed it each got a part. With 9,000 names, both tests of that failed at the first try.

| way | verdict |
|---|---|
| One intent with no bound | Nothing else is decided during an intent, not even a failover, and 100,000 names take over 10 s. |
| Refuse a large folder with `EXDEV` | `mv` then copies it, and the copy lacks revocations and later writes. |
| One record for the whole move, worked off in parts, while calls under either prefix wait | This was the plan, and was not built. A listing of any folder above the two must wait too, and so must the mount's lookup of such a folder, so most of a tenant's mount would stall for those 10 s. Each rule that reads names would need its own fence, and a full etcd would leave the fence up. |
| Store names as a tree | It makes a move one record, but changes every record, index and listing. |
| One numbered record that *is* the renaming | Chosen. |

**The rule.** A record says after which move its region got its name. The region's true name is that name, as changed by every later move. A controller works that out as it applies a record, and applying a move re-keys the names in memory.
So every other rule sees only whole folders, and knows nothing of moves. The stored records are rewritten later, 400 at a time, which changes no answer. A move is erased once no record needs it.

The model, spec/folder_moves.pml, shows four rules to be needed. The least obvious is that moves are erased in their order: a record that went from `a` to `b` and on to `c` needs the second move, though it was the first that outdated it.

**What had to fit into that one commit.**

- Grants. They are all in the tenant's record, so the rule for one region became one pass over a set of names. A test compares it with renaming each region alone, on 300 random sets of grants.
  A revocation that follows a region can't move its long name out of that record at once. So a renaming is refused if the record would exceed 240 KB, which takes about 330 revocations of the longest names. It used to succeed in parts.
- Telling the nodes. Up to 4,096 regions are told one by one, as before. For more, the owner and its grantees forget all the names that they remember, since each entry is matched against each node's leases.
- The ledger tries a batch's edits on its state, and undoes them before it commits. Undoing a move would need the old names, and would triple the pause. So a move has a commit to itself, and is applied only once that has succeeded.

An intent that format 5 has left for a part of a folder is still carried out by its steps.

**Times,** for 100,000 empty regions on a local cluster with one etcd. The other call is another tenant's listing on another node, every 2 ms. The machine's 32 cores had a load of about 70 before, and 30 after.

| | the renaming | the other call's longest wait |
|---|---|---|
| Before, on the mount | 11.2 s | 0.49 s |
| On the mount, which first lists the folder to check the names' lengths | 0.66 and 0.74 s | 0.19 and 0.25 s |
| `ff_rename_folder` | 0.17 and 0.19 s | 0.16 and 0.18 s |
| While the records follow | 14 to 15 s | 0.05 s, in the one run whose window excluded the renaming itself |
| With no renaming | | 0.03 s |

The pause is the re-keying in memory, so it grows with the folder, to about half a second at a tenant's limit of 262,144 regions.

fsspec's `mv` renamed a folder file by file, so one name that was refused left it half moved. It now takes the same step, unless the folder merges with one that exists. No command renames anything.

## Repeats

The agent chose each renaming's id, so the catalog's receipt could answer the agent's repeats, but not the mount's. After an outage the mount looked where the regions were, and guessed whether its try had taken effect. That gave `EIO` if another node had moved them on.
Now the mount chooses the id, for files too. It costs one more call to a controller for each renaming, which fetches the count of receipts. `EIO` is left only if over 32,736 changes were made during the outage, since the receipt may then be gone.

**Tests.** `CatalogFoldersTest`, `Histories.AFolderIsRenamedWholeWhateverHasBeenStoredOfIt` with six planted bugs, `PublishAllTest`, and tests/python/test_mount_moved_folders.py.
