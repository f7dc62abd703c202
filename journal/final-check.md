# The final check of 0.8.0

This is [the independent check](independent-check.md) on the code of 858ac0f8, by an author of none of the product. Under 149 faults, 109 million reads and
60 million writes gave **no wrong answer, and lost no acknowledged write** but in the run that loses two servers on purpose. A row counts as a read or a write.
The checks of time held on cores of their own. They **failed in four runs on an overloaded machine**, which also showed two bugs of deadlines that remain.

## The promises, and how each was checked

| promise | check | how much | outcome |
|---|---|---|---|
| A read returns the latest acknowledged write, also from a cache or a prefetch. No fault gives a wrong answer. A write takes effect at most once, and a range's update is atomic. | `linearizable`, `fixed_content` | Blocks and names; 26.2 million reads and 7.4 million writes of rows | Held |
| An acknowledged write survives one loss at a time, also while another server is awaited. An old, empty or damaged disk is not believed. | `linearizable`, `nothing_lost`, `recovery` | 8.9 million audits | Held |
| A block with no copy left gives `FF_DATA_LOST`, and never zeros or an older value. | All checks of answers, under `losses` | 72,000 such reads | Held |
| No add is lost or doubled. | `adds` | 5.5 million adds, 20.6 million reads | Held |
| A step takes effect at most once, and is lost to no other. A key has one row. | `steps` | 35.2 million stepped rows, 3.8 million reads | Held |
| A row and its state change together, and a state has every step that its row has shown. | `states` | 3.1 million reads | Held |
| A pooled lookup reads each row as any read does. | `pooled_lookups`, `fixed_content` | 3.6 million sums of trained rows, 11.6 million of sealed ones | Held |
| A snapshot has every call that ended before it, and each that succeeds wholly or not at all. | `snapshots`, `steps`, `states` | 1,891 snapshots, 133,000 pairs of rows | Held |
| After a restore, from a snapshot or a checkpoint, no node reads an older row or state. One that fails can be repeated. | `restores` | 1,509 restores and 43 that failed, 383 checkpoints | Held |
| An opening sees a replacement that has returned, and an open version stays. | `linearizable`, `fixed_content` | 2.4 million reads of replaced versions | Held |
| Mappings and `run` give the right bytes. Workers share their job. | `paging`, `workers` | 9.3 million pages, 2,264 workers | Held |
| Once faults end, copies are restored and hints arrive. | `recovery`, `hints` | Seven runs | Held |
| One server's fault, or a rolling restart, fails no call. Handles outlive an agent's restart. | `failover`, `reattachment` | Seven runs | **Failed under overload** |
| Every call ends by its deadline. | `deadlines` | Eight runs | **Failed in three** |

Two promises had trials of their own, with random pauses of servers, agents and the controller:

| promise | trial | outcome |
|---|---|---|
| No checkpoint has a half-restored table. | At 0256b95c, 70 restores by Python and by the command were killed beside `checkpoint --every`. One table was keyed. | None of 231 checkpoints had rows of two moments. |
| On the mount, a close that succeeds has published once, and `ESTALE` means that nothing was. | Ten appenders on two mounts at 0256b95c, and six writers in place with f652471d. | 260 appends were in the file once each. Of 711 changes, 284 succeeded and were whole, 363 gave `ESTALE` and left nothing, and 64 gave `EIO` and left a part. |

**Not checked here:** the two promises about p99 and shares, which the [known issues](../KNOWN_ISSUES.md#the-link) list as broken in some runs; relays, since no run had a crowd; power cuts, clock steps and separate machines;
restores from backups; full servers; flipped bits in memory; grants and revocations; folders' renamings; appends to tables; Adam and 16-bit tables; PyTorch and PyG.
A step of several MiB is allowed a timeout for each 256 rows, which is too many to judge its deadline. The slowest write of any kind took 6.0 s.

## The runs

Each ran once, between network namespaces on a 32-core virtual machine, with a timeout of 2 s. No run was repeated, and no limit changed. The first five shared the machine with builds and with each other,
at load averages of 70 to 130.

| faults | cores | injected | reads and writes, millions | violated |
|---|---|---|---|---|
| `servers others etcd` | shared | 24 | 15.4, 9.5 | `reattachment`: 1 |
| `network agents absences slow` | shared | 31 | 19.5, 12.1 | `failover`: 13; `reattachment`: 778; `deadlines`: 1 |
| `outages` | shared | 3 | 11.1, 6.2 | `reattachment`: 187; `deadlines`: 464 |
| `network`, `servers` twice and `others`, at once | shared | 47, and 1 skipped | 9.7, 6.0 | `failover`: 81; `reattachment`: 33; `deadlines`: 3 |
| `losses` | shared | 3 | 2.2, 1.9 | |
| `agents servers` | 16 of its own | 15 | 16.5, 7.8 | |
| `network` | 16 of its own | 16 | 17.5, 8.1 | |
| `absences slow` | 16 of its own | 10 | 16.7, 8.0 | |

In the run with losses, the audit stopped at the keyed table, whose index was lost, and so left out the tables after it. It now goes on.

The load is heavy even on 16 cores, where with no fault the slowest read took up to 500 ms. These are the slowest calls there, on hosts that the fault did not hit:

| fault | slowest read, write and step, in ms |
|---|---|
| A server is killed, drained, or restarts cleanly, empty, old or damaged | 479, 337, 1,002 |
| A rolling restart of all four | 209, 348, 455 |
| A server is cut off, one way or both, or from one role | 979, 968, 740 |
| A server is paused for 1.5 to 4 s | 1,174, 1,041, 1,084 |
| A controller is cut off | 332, 389, 769 |
| An agent is killed, stopped or cut off | 888, 720, 850 |
| All agents restart | 879, 1,051, 833 |

## What failed

| finding | evidence | outcome |
|---|---|---|
| **A program could crash a server.** A batch that uses its vectors at two widths overran a table that the first width had sized. The library never sends one, but the agent doesn't refuse it. | A bug that I had planted in the agent ended two servers with a corrupt heap, where it should only have given wrong sums. | Fixed in 0256b95c. Its test corrupts the heap without the fix. No hostile client was written. |
| **Tickets outlast their deadlines** while their agent is paused or gone. The thread's wait in a read counts as a stall, which is then made up to each ticket in turn. | The 464 of `outages`, up to 6 s. With 0.7.0, 45 took up to 4 s after an agent's death. | Open: `TimeoutsTest.TicketsThatExpireDuringAReadEndTogether`. |
| **A call on a keyed table can take more than its timeout.** | The other four violations of `deadlines`, of 3.0 to 3.7 s, were all on that table. Its several round trips are the likely cause. | Open, with no test. |
| **Calls time out on overloaded cores**, some with no fault in force. | All violations of `failover` and `reattachment` that were listed are reads or writes that waited out their 2 s. 0.7.0 failed both checks at a load of 90. The faults of servers, agents and the network violated neither on 16 cores. | A known issue. The single calls were not traced, and `others`, `etcd` and `outages` had no run on cores of their own. |

Before the freeze, a batch of 256 writes at d9128ac8 gave `FF_WRITE_UNKNOWN` after 3.05 s, against a limit of 3, at a load of 120. That run also had one timeout after its last fault.
A run of `losses` was void, since its two hosts began 4 s apart and so lost nothing. The first run of the new load failed `nothing_lost` by its own mistake: it asked a sealed snapshot for its state, which only a writable one has.

## Making steps checkable

The check knew only blocks, rows and adds. An optimizer rounds, and its result depends on the order of its steps, so no record could say what a row should hold.

| problem | chosen | rejected unbuilt |
|---|---|---|
| A step has no exact result. | Adagrad with an epsilon and a learning rate of 2⁹⁰, and whole gradients. The row is then the sum of the amounts, and the state that of their squares, so both are counters. | SGD alone, which has no state. Replaying every order, which is exponential. |
| A float has 24 bits. | The hot rows move with the wall clock, which also makes all nodes meet a new key together. | Doubles alone: keyed tables have none. |
| Bags share a gradient, so a row can't carry its own square. | What a row has shown beyond the acknowledged steps, its state must have at least once. At the audit, one subset of the steps in doubt must explain both. | Bags that share no row. |
| A snapshot's moment is not known. | Each call steps two twin tables alike, which may differ only by calls that failed. | |
| A restore writes an old value again, which the zone test forbids. | A read needs some write of its value that had not been replaced. That misses a new value followed by an old one during a write. | Dropping the reads that could be of either. |

`test_check.py` has 16 more histories, and `test_planted.py` seven more bugs. Five bugs of `planted_bugs.toml` were also built into real processes, each for one run of 21 s:

| bug | caught by |
|---|---|
| A state is served before its step is paid; a step leaves its state in caches | `states` |
| A restore sets a row without its state | `restores` |
| A row that is left out of a sum is not read by itself | `pooled_lookups` |
| A step uses the vectors of the batch before it | Two servers crashed, as above |

Steps that [keep 3 MiB under way](../src/client/window.h) had two more runs. One overlapped slow links, absences and agents' restarts. The other cut an agent off for 8 s in the middle of such a step, nine times, and mostly
stopped its program too. None of 684 snapshots divided a call that succeeded. From the code, such a step's timeout starts again whenever its oldest batch ends, which may be before 256 blocks have crossed.

## Tests and promises that changed

| change | was the old one wrong? | verdict |
|---|---|---|
| `ReadsNeedNoThreadThatPrefetches` is skipped under the thread sanitizer (c5affe9c) | Yes, if the stuck threads waited for the sanitizer's locks, which I did not see for myself. | As strict in the other two builds: it passed 40 of 40 under load, and was never skipped. Races in that test's load are no longer looked for. |
| `forget` drops a sighting once the server has been heard (edac8e81) | Not a test. | Right. The command still asks each silent server's admin port itself. The commit has no test of its own. |
| A mount's write in an outage has 2 MiB (6e8067b9) | Yes: with 100,000 bytes no write waits, and the test fails for that. | As strict. The write was still waiting when the child had ended. |
| A cut-off node blames no server of a group of three (a794a1ff) | The test for groups of four stays, and no longer catches the planted bug. | The new one catches it, and passes without it. |
| The random test of two mounts accepts `EIO` (f652471d) | No: the product changed. | The file is compared as before. It is looser in allowing `EIO` to a descriptor that could map, and a new test checks each error against the file. |
| The page of guarantees was rewritten | | No promise was dropped or weakened. It no longer has the table of what each fault costs. |
