# A killed load hid a keyed table's later writes

**Found by.** Independent testing of keyed tables.

**How it showed.** A program was killed in `load_state_dict`. Another then wrote all its ids again, but `keys()` lacked many, and a snapshot lost them.

**Cause.** Keys were marked as forgotten first, and the era changed afterwards. Until then a writer takes every key that it remembers to be listed.

**Fix.** Each round of marks first gives the table an *unsettled* era, in which writers ask the index about every key. It is settled last.

Several ranks load at once, so one that settles the era must know that no other's marks are on their way. A count of loaders would stay above zero for good after a kill, and a time limit on marks would fail on slow links.
Marks are swaps, so it changes every bucket once, which makes those fail, and then swaps its own era for a settled one.

It does so even if no key is to be forgotten. Independent testing of the core had found that a killed trainer's unreplicated key could otherwise come back from an earlier primary, after a restore.

**Test.** `test_a_restore_writes_every_bucket_of_a_keyed_table` and `KeyedIndexTest.NoKeyIsForgottenDuringASettledEra`.

**Cost.** A load or a restore writes each bucket once. After one is killed, writes look their keys up in the index until it is repeated.
Restoring 200,000 keys of 16 columns and forgetting 10 took 897, 1,159 and 1,103 ms before, and 1,230, 978 and 1,410 after, in turns on a very busy machine.
