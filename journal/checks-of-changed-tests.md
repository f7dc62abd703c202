# Checks of changed tests

A fault test that is changed needs a check by someone who didn't write the change. These are the verdicts.

## Three changes from before 0.8.0

**c70304fc, an audit's step that ends in doubt.** The [reason](bugs/step-in-doubt-with-no-fault.md) holds, but the excuse was too wide. Once an audit had found a loss, it covered every call of that program until the next audit, reads included. It now covers only that audit's step on a lost row, with the agent alive. A sweep of 14,668 seeds that take steps and may lose data had no failure, and nine reached the excuse. The logs of three show new maps in the half second before the answer. Two are pinned. Seeds shift with the code, so that test doesn't require them to reach the excuse, and `sim_seeds` counts its uses as "steps on lost rows in doubt".

**03ab713b, `LeavingCopy` with no wait.** All four now run with both timings, and pass. One waits 1 s for a rebuild, so it needs the default wait added to that. None has damage while the sound copy is awaited, so `MendsTheBlockAfterAShortPause` was added.

**18c81b8f, a hog beside a growing server.** It is as strict. A server hangs up once it has drawn over 16 MiB of its reserve, and the hog takes 15, so its own writes still take it over. The test fails if they don't. The hog keeps its memory while the server answers and saves. All four cases pass.

## Changes between 0.8.0 and ab7346e2

These come from reading the C++ tests, the simulator and the models. Python's tests were not read. No limit, timing or seed of a fault test changed. The workloads of `Histories`, one `EndedProgram` test and two tests of deleted folders did.

| test | change | verdict |
|---|---|---|
| `OldState.APrivateRegionOutlivesTheLossOfSharedMemoryInAFullStop` | It now expects a refusal. | **Weaker**, with the product: the price of ending the old bytes after a rollback (0ca305a4). |
| `Histories.APrivateRegionNeverGoesBack...` | It excuses that deletion. A restore has a fourth way, the rollback, so each seed gives another history. | **Weaker** in that way, and stricter on old bytes. |
| `restores.pml` | It excused a deletion after any loss of shared memory. | **It was weaker than it need be:** its run with workers held even if regions were deleted with no full stop. aadb05d2 catches that, and leaves only the product's new rule. |
| Two planted bugs of `restores.cpp` | One is now the product's rule, and the other's case has merged with its neighbour's. Two others replace them. | As strict. |
| `RollCallTest.HalfOfTheServersAreTooFew...` | It is no expected failure now, and its controller knows that its folder is empty. | As strict for the case that it describes, which `OldState` also shows on real processes. It no longer covers a controller whose folder looks untouched. |
| `MapKeeperTest.RevocationsDoNotVoid...` | Its controller hears a third server, as that rule needs. | As strict. |
| `ShardTest::apply` | It allows a second repair if hosts are named and the shard has no backup. | As strict otherwise: a third must still find nothing. |
| `EndedProgram.NoAgentIsAskedUnless...` | Its add no longer goes to a block that another has overwritten. | As strict: such an add must now be asked about, and a new test counts that. |
| `DisksTest.AFolderThatIsDeleted...`, `Folders.TheDaemonsOfADeletedCluster...` | The folder is renamed and then removed. | The same assertions, but the fault is now one step. Neither covers a removal that races with the daemons' writes. |
| `OldState.ARestoreShowsAProgramNoOldBytesIfItsFileSystemWasRolledBack`, `ThreadEndTest.CallsAtExit...` | An expected failure became plain, and a call was added. | Stricter. |
| `late_writes.pml`, `table_restores.pml` | More cases, and the same assertions. | Stricter. |
| `keyed_index_test.cpp` | Moves may touch the header's era, and a new test's processes skip the checks. | As strict for the earlier tests. |
| `Formats`, `CatalogTest` on the restore mark, `Cutting`, `FalseAlarms`, `LateCallTest`, the simulator's snapshots and restores, other planted bugs | They follow a new format number, call or line. | As strict. The planted bugs were not run for this check. |

`test_recipe.py` now also loses the recipe's third host, with its agent, controller and member of etcd. A new node that has only the keys and the cluster file reads what was stored.
