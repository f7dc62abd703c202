# Naming a snapshot's tables in one commit

**Problem.** A snapshot's tables got their names one by one. A kill could leave half of two checkpoints, so `replace=True` was refused for several writable tables, which is what every checkpoint is.

| way | why not |
|---|---|
| One record that stands for the group, and names that follow later | Every reader of the catalog would have to know it, and it needs a new stored format. Not built. |
| One decision with one edit | An edit has at most 50 records, so 24 tables. Not built. |
| The ledger gives the decisions a batch of their own, and fails them all if one fails or they don't fit | Chosen. |

Records of neighbouring ids share one of etcd's keys, and a snapshot's tables are made together. So the limit is the commit's bytes, and not its 128 keys: 1,000 tables with short names replaced 1,000 others, and 1,300 were refused.
Names of 700 bytes take a key each. What doesn't fit is published one by one as before, where that is safe.

A process that kept replacing 400 tables was killed 51 times at random moments, and never left a mixture. In `tests/python/test_snapshots.py`, another node lists the names meanwhile, and must see only whole checkpoints.

## What testing found

One to three controllers, and then the program, were killed 44 times while it replaced a checkpoint of 60 tables. In 42 trials the names stayed the same while they were read, and all had one moment. In the other two the names changed during the reading, and the reader got some old tables and some new. An earlier trial, which didn't watch the names, saw that once in 20. So a program that opens a checkpoint's tables one by one, while it may be replaced, must compare `job.entries` before and after.
