# An independent check of the promises

The drills and the simulator share one checker, and come from the same hands as the protocol. `tools/promise_check` was
written from the five promises, the public header and the docs, without reading either. Its README lists the promises.

## Ordering calls between machines

Wall clocks on the test machines agree only within tens of milliseconds, and the check steps them by hours.

| option | what it can see | verdict |
|---|---|---|
| Wall clocks, with a margin | Nothing stale by less than about 50 ms. Clock steps break it. | Rejected unbuilt. |
| Values alone (what a client has seen, it must go on seeing) | Not a cut-off node that keeps serving an old value, which is the failure that leases exist for. | Rejected unbuilt. The zone check includes it. |
| Several agents on one host, and that host's clock | Exact order, but only among that host's calls. | Kept. |
| Bound each host's `CLOCK_BOOTTIME` against a reference host with datagrams, and widen each call by the doubt | Anything stale by more than the doubt: 0.09 ms between namespaces, 1.7 ms between machines (2.6 at most). | Kept. |

The bounds assume that clock rates differ by under 300 ppm, and the checker refuses a record that contradicts this.

## The checker

Every write has a value of its own, so linearizability needs no search: it is Gibbons and Korach's zone test, a sort and a
running maximum. A test compares it with trying every order, on 1,000 random histories.

A thread that waits in a read can't see stale cache entries, and in a partition every reading thread soon waits. One
thread therefore only calls `ff_peek`. With the reader's lease check removed from the library, the `network` faults
gave 475 violations in 1.7 million reads.

## A wider load

The first load never had more than a few reads in flight, ran one job on each agent with default threads, and did no paging.
It would have missed the bulk lane for demand, the agent's other threadings, refetching for epochs, `ff_pass` and the whole
pager. The README lists what was added. Paging runs in a process of its own, since its way to fail is `SIGBUS`. With a planted
bug that skipped the write-back of one changed page in 4,096, both a private mapping and a heap failed in their first run.

## A crowd

Relays need about 16 nodes on one extent, and the check had four. The crowd is 28 more agents that read together on a beat of
the wall clock, with the servers' usual thresholds. A run could still pass with no block relayed, so each server's counter is
sampled, and `relays_ran` voids such a run. With a planted bug that made a relay answer from its empty store, `fixed_content`,
`linearizable` (for names) and `paging` all failed with no fault injected.

The job that only hints no longer makes a read to learn of its agent's end, so `hints` now tests that `ff_peek` reports it.

Not covered: a path that is really slow during faults, the pager's following of row numbers and headers, and whether fills paused in
any run, which no counter shows. `ff_delete` is not ordered against opens: a deleted name's readers must only get one whole edition, or an error.

## What it found

Up to e5ab364, no run had a stale or torn read, or lost an acknowledged write. [A later one](#what-the-new-load-found) had stale reads.

| finding | evidence | outcome |
|---|---|---|
| A controller that had been cut off from the servers, but not from etcd, marked all four down as the cut healed. A tenant was then told that the cluster was full. | Once between namespaces, once between machines. | Fixed. The same schedule then had no false suspicion. |
| `ff_open`, `ff_create` and `ff_seal` ignored `timeout_ms`, "the deadline of each operation". | 3.0 to 5.6 s against 2 s. | At first the header was changed to give them 30 s, and the check followed. Review found that looser than the check that had failed, and no fault then lasted 30 s. The library was fixed instead, the first limit is back, and pauses of 35 s were added. |
| A server that is cut off from the other servers, or from the agents, but not from the controllers, is never replaced. | Its shards' writes timed out on every node until the cut healed. | Documented at first, and fixed in 152e874. `failover` now checks it. |
| Readers, and not only the first writer, wait for a cut-off agent's lease. | 477 ms on healthy nodes. | Documented. |
| Hints that a program abandoned blocked all its later ones. | `hints` failed for every job that only hints. With no fault, a program that read 64 of each 256 hints soon missed every read. | Fixed in 3b6c14b. That program now misses at most 14%. |
| A write batch returned `FF_TIMEOUT`, "nothing was written", though one of its blocks was. | `linearizable` failed at fe3d3db, while all servers restarted and etcd was dead: two hosts read the refused value. The header's note on batches allowed it, and the guarantees did not. | Fixed in d2a8ea3, with the check unchanged. It showed in one of two overlapped runs, so one clean run proves little: `ABatchThatIsPartlyWrittenDoesNotReportATimeout` brings it about on purpose. |
| With a crowd on 8 overloaded cores, reads hung for over 2 s after one server's fault, while writes went on. | `failover` and `paging` failed in one of four such runs. Servers had learnt path limits on a healthy link. I first blamed a starved bulk thread, and a monitor found none. | A path's limit held back batched demand, and a rebuild ran up unbounded debt in it. Fixed in 7aea30d and 2479d12, with the check unchanged. `failover` has held in ten runs since, two of them on 8 cores. |

An etcd member that restarts empty or old under its own identity stops itself at the leader's first heartbeat. That was
tried only while the leader was up, so the documented replacement is still needed.

Two failures were the new client's own. Each change was reviewed by someone else, and left limits, faults and seeds alone.

- `deadlines` showed operations of 30 s under a paused agent. The thread went on starting others, each of which rightly
  timed out after 2 s, before it waited for the first. It now stops at the first such timeout (d9643e7).
- `hints` failed after an agent was killed. `ff_hint`, `ff_peek` and `ff_pass` report no error then, so the job never attached
  again. It now makes one unrelated read after a run that it abandons (9312984). Leaving whenever `ff_stats` fails was
  rejected: jobs would then leave a paused agent too, and no longer test what it keeps.

## Were other checks made easier?

Every change from 5d51435 to d2a8ea3 to a test, drill, checker, scenario, the wire emulator or a baseline was read.

| change | verdict |
|---|---|
| Five nodes for seven, and extra hints after a silence (60bcb77) | Undone, on 24 cores or more. Agents still have no planner thread there, which the docs say. |
| 900 tenants on a slower link (6a776d3) | Undone. The allowance is 1.4 links, against 1.6 at first and 2.2 then. |
| Steady jobs beside the reconnecting flooder (bea6612) | Undone, and harder: all its jobs leave together. Share and p99 are judged more strictly than at first. The 90% fill of the link is judged only while it is attached, which is looser. |
| The emulator forgives late bulk frames (33c2fc7) | More lenient, and only for runs that prefetch. It is sound: credit never passes the idle time or the lateness, and demand gets none. `drill incast --case one-node --unprotected --length 0.2` still breaks the promise, at 3,074×. Ratios from before and after can't be compared. |
| The kill drill's slowdown, and more threads for the incast's jobs (3306dc5) | The same limits at higher rates. |
| A flooder recovers from a long silence (161dccc) | A mistake in the drill, whose flooder now floods more. |
| A simulated incast's p75 gives way to its p99 ratio (f90f830) | The same workload, now held to the promise itself. |
| The bound on unread markers lost its test (a3c9138) | Weaker, until 4cf1144 tested it again. |
| Scans that end early may miss 2.5 times on average (3b6c14b) | A new test, eased from 2 each before it was committed. The program above checks the fix apart from it. |
| Leap, readahead, the oracle, the drills' checkers and the simulator's seeds | Unchanged. Fault trials now use both lanes for demand. |

The upgrade was tried once too. Regions that 5d51435 saved read back the same, and a client built then worked with the new
daemons, with its own library and with the new one.

From a22baa4 to 2479d12:

| change | was the old one wrong? | verdict |
|---|---|---|
| A new cluster for each run, shares judged until a shard leaves, three nodes for each rival (5966940) | Yes: the promise is about one contended link. | It could pass with no window judged, or none after the death. b5b372a makes that a failure. Shares while shards move are not judged, and `bench` does not check that the link was full. |
| Accuracy by link in the kill drill (f761984) | Yes: the scheduler keeps it by link. | As strict. No window, or a tenant that is not backlogged, still fails. |
| Less slowdown for two drills (6fa790d) | No. | The same limits at higher rates. The incast's fill of the link is a target and no limit, so read it beside the ratio. |
| A benchmark's threads claim cores (c8f4386) | In part: its thread stalled a server, which has its own machine in use. | **Easier**, and made after a p99 ratio of 3.18. Baseline and loaded run get it alike, but it no longer covers programs that share an agent's core. |
| Phases refuse to judge a region that has moved (85fecbb, 075a669) | Yes: it summed two links. | The same arithmetic. A refusal prints `PROBLEM` and no figure. |
| A rebuild's floor of 12% (a52855c) | No: the product changed. | The same tolerance. |
| Failover within 500 ms, not 1 s (546607e) | No. | Stricter. |
| The nudge's test went with the nudge (d1440b3) | No. | **It hid a regression.** Its writable region has no relays, and slow reads rose from 591 to 7,389 of 9,600. Both are back (1b8048f). The planted bugs gained two. |
| The short line's readers start out of step (27dd374) | Yes: in step they are a long line. | It fails if the server ignores the line's length. |
| The full count 400 times slower, not 200 (fa33310) | No. | **Easier**, and undone (c00341d). |

From 02a9716 to e5ab364, every change that altered or removed a line of a test, checker or benchmark driver was read. No scenario changed.

| change | was the old one wrong? | verdict |
|---|---|---|
| The waker's tests note a fault of their own, and wait for the helper (6163a93) | Yes: a resting helper now leaves its core. | **A little weaker.** Nothing now shows that the helper follows during real faults. The test of leaving is stricter: it first requires the helper to be there. |
| Slowed jobs' threads yield (5721e1f) | In part: jobs and daemons have separate hosts in use. | **Easier**, and made to cut the tail of the 520-daemon run. The baseline gets it too. Runs slowed less than 20 times, or with spinning agents, are unchanged. |
| Slowed jobs get half the threads (e576d89), and then as many as before (b11123e) | No. | No net change, but the count was chosen by the p99 that it gave. |
| An emulated delay of 200 µs or more counts from the sending (e576d89) | In part: it woke the receiver twice. | No frame comes early, but real transit now hides inside the delay, for the baseline too. Ratios from before and after can't be compared. |
| A kill's baseline has a kill too (1acad18) | Yes: the two phases differed in more than prefetching. | **Easier**, and right. Against the old baseline the ratio is still [up to 2.9](separate-machines.md#prefetching-doubled-the-stalls). Timing the scans' own misses is stricter. |
| `ThoseThatABusyServerDropsAreAskedForAgain` went with its feature (6622968), as did the test of turns between batches (ea2dd5e) | No. | Both were new since 02a9716, and tested no promise. The header lets hints be dropped. |
| A server must have half as many links before a crowd (f43ec65) | Yes: a simulated host learns of an incoming link only from its first packet. | It counts links to controllers and agents too, so a missing peer could pass. |
| More stalls before a reader waits (e53712a) | No: the product changed. | The same assertions. |
| Two unit tests of usage reports replace a simulated one (60fea98) | No: the product changed. | They bound both delays, but no longer follow a report to the server. |
| All of a server's shards move in `Moves` (449768f); packaging and Python tests (fc3211c, f629a50) | No. | As strict or stricter. The planted bugs gained one. |

Two changes of the protocol were read for a way to a wrong answer, and none was found.

- **A merge without waiting out a lease** (d5beed8). Unless the shard is solo, a reader holds a lease from the backup or from a base. A base answers no pull
  until it is fenced, and the backup reports no fill until it is. A base that resumes still waits a lease, and one that is gone empties the bases, which ends the merge.
- **Sealed reads from a base** (449768f). `base_epoch` is set only from a full copy, and is cleared with the bases. A region's sealing epoch is no older than the map
  of its agent or of the controller. A map stored without the field gives 0, which serves nothing. The models leave out sealing, so only the simulator checks this rule.

## A fault that never happened

On a machine without `nft`, each partition ended in a traceback, and the report still listed the fault and said that every check held. `local.sh` ignores its hosts' exit statuses, as it
must reach the audit. So the host now writes the failure into its record, and `faults_ran` voids the run, on separate machines too. A pause of a
dead process, and an old or damaged disk with no file to work on, were silent in the same way and now fail.

A `SKIPPED` fault is withheld on purpose, and fails nothing. The status of `fairfetch drain` is still ignored, since it is cut short after 3 s.

## Rows, workers and attaching again

The unit of the check is now a *cell*: a row's part of one block, which is the most that is promised to be atomic. Each is a register whose bytes depend on its
offset and its value, so the zone test needed no change, and a torn row or a touched neighbour reads as garbage. Whole blocks of the same regions are read and written as all of their cells.

| problem | chosen | rejected unbuilt |
|---|---|---|
| Adds have no value of their own to read back. | Random amounts. A read lies between the acknowledged and the possible sum, never goes back, and at the audit must be a sum of some of the adds in doubt. | Adding 1: a doubled add hides behind one in doubt that never happened. A bit for each add: 64 adds fill a counter. |
| Overlapping ranges have no single value. | A private region with one writer, against an exact copy. | Recording the earlier range as refused, which demands more than the header does. |
| A thread that waits for a miss sees no stale row. | One job reads one hot row 500 times before it moves on. | |
| A lost block must not read as zeros. | A run of its own that kills two of four servers. | |

`test_planted.py` puts 15 pairs of a bug and a load between the client and a real cluster. Two bugs were also planted together in the product, under `network`: rows that ignore
their lease, and retries that are not recognised. They gave over 1,400 violations of `linearizable`, 1,797 counters that were too low and 313,428 reads that were too high.

Not covered: adds of floats, declared indexes, `ff_list`, full servers and Python.

### What the new load found

| finding | evidence | outcome |
|---|---|---|
| **Stale reads after an agent's clean stop.** | 26 violations on separate machines at 26b87f2, and none at 1d4f838 under the same schedule. Those that were listed are hits within 500 ms of the signal. | 2538407 had stopped dropping a detached job's blocks, to save time. The stopping agent still confirmed invalidations, and the program still read that cache under a live lease. With it taken out of 3b0bb69, the same schedule held. |
| `ff_seal` returned `FF_NOT_FOUND`, though it had taken effect. | Seen once. Brought about on purpose: the agent dies during the call, and another node deletes the name. | It returns `FF_UNAVAILABLE` (6810cf5). |
| On overloaded cores, hints stop. | With a crowd, no run of hints came for 90 s at cbf35a9. After a guard against stalls there were 0 to 19 in each 10 s, against over 100 on quiet cores. | **Open.** `hints` failed in three runs. It held on separate machines. |
| On overloaded cores, one server's fault fails calls. | At cbf35a9, a gather of 5,000-byte rows, probably through the cache of four blocks. At 98485b1, with a load of 99 on 20 cores, 1,484 entries: false suspicions had set most shards moving, which no longer counts as degraded. A server then stopped, and shards were copied at about ten a second. | **Open.** 4581a11 gave batches a floor, and these runs were not repeated. In the second, one program also could not attach in 2 s. |

Two failures were the check's own. It started an agent while the killed one's threads were still ending, and now waits on a pidfd. And a forked worker hung on the
lock of a static table that a thread of its parent was making.

### The runs

Ten runs between namespaces, from 2badccf to 98485b1 and all but one on overloaded cores, had 99 million reads and 21 million writes under about 160 faults. None had a wrong answer.

These were on 11 virtual machines (AMD EPYC, 48 cores in all, a round trip of 2 ms, `link.gbps = 1`). A row counts as a read or a write.

| commit | faults | reads and writes, millions | violated |
|---|---|---|---|
| 1d4f838 | `servers clocks agents`, two power losses and two partitions: 22 | 24.8, 5.2 | |
| 26b87f2 | `servers clocks agents`: 18 | 17.2, 3.7 | **`linearizable`** |
| 26b87f2 | From outside, 12: four power losses, six partitions, two pauses | 18.3, 3.9 | |
| 26b87f2 | `losses`: 3. One of the four audits was cut short by mistake. | 2.9, 0.8 | |
| 3b0bb69 without 2538407 | `servers clocks agents`: 18 | 16.1, 3.5 | |

[README.md](../tools/promise_check/README.md) sums up the last three. A batch of 256 block writes ran on each agent about twice a second.

| fault, in those | slowest read, write, gather, scatter, add, in ms |
|---|---|
| A server is killed, or restarts cleanly, empty, old or damaged | 283, 312, 1,116, 186, 277 |
| A server loses power | 372, 382, 514, 339, 380 |
| A server is paused, cut off or mute | 384, 405, 424, 392, 380 |
| A server is deaf | 483, 501, 465, 437, 464 |
| A controller, a server and a compute host are split off | 500, 495, 489, 512, 486 |
| An agent is killed, stopped or paused, or loses power | 471, 482, 475, 484, 504 |
| An agent is cut off or deaf | 641, 563, 508, 485, 488 |

### Tests that changed, from bdab308 to 3b0bb69

Every removed or altered line of the tests, the fault trials, the drills, the checkers and the models was read. Those not listed follow a changed name or behaviour, and are as strict.

| change | was the old one wrong? | verdict |
|---|---|---|
| Scant trials get two large servers (618b37e) | Yes: it passed only because capacity was ignored. | Of 374 scant seeds in 3,000, 11 failed with no large server and 20 with one. In none did a stuck shard fit on two servers, so no fault of placement was hidden. But 26 were **reads that never end**, of a new block that a full backup had refused, which is documented and not mended. And the 363 others no longer had to recover without help. Room now comes only when the stores show a shard that fits on no two, which is as strict. |
| The link's path tests (c89734d) | In part: they began after the rate was found. | Stricter in counting from the first moment, with stalls. **Looser** in [five bounds](one-controller.md#tests-that-were-replaced), which were lowered to what the new controller gives. |
| A path's limit holds no batched demand (c89734d) | No: it guarded a failure of `failover`. | **Removed.** Its replacement (4581a11) demands 23% of the link, and only with silent peers. |
| The nudge's test went with the nudge (f88479f) | No: the product changed. | Slow reads rose from 591 to 7,389 of 9,600, [knowingly](counting-bytes.md). |
| Gathered rows may take 100 tries to be cached (32501e5); a bench's fetches are bound by its misses (d0e53ae) | Yes: both raced with caching. | Each is weaker alone. A simulated test now holds the exact bound. |
| p99 is judged by batch size; the share checker follows the new accuracy | No: the product changed. | The same limits. More tenants may fall into their class's group. |
| A second loss is allowed during moves; trials run rows and strand writes; the models have patches, and writes need no lease | No. | Stricter. |

## Receipts, and the cache's end

The commits from 231fb60 to ac50485 that touch caching, writes, holds, attaching again or eviction were read for a way to a wrong answer, a lost write or a hang.

| finding | evidence | outcome |
|---|---|---|
| **A stale row, in a narrow race.** A gather read its region's floor before the leases. If the lease had lapsed, and in that gap the job was detached and the node's leases renewed, the row was served. | Found by reading, and older than these commits. No run has shown it: the simulator does both reads in one step. `ALeaseThatCameAfterItsRegionWasDroppedVouchesForNoPiece` failed. | The floor is checked last (ac758c9). |
| **The check hardly tested receipts.** Only a tenant's one write under way gets them, and the load was one busy tenant. | The third bug below passed. | A tenant that only writes alone was added (dc7507d). |

Nothing was found in the receipts, the flag that ends a cache, the hold in an open, the wait for an agent, the door, the deferred index, the held answers to hints or the annex.

Three bugs were planted in the product, each for one run of 40 s between namespaces:

| bug | faults | violations of `linearizable` |
|---|---|---|
| A detached job's cache is not ended | `agents` | 37 |
| A receipt while another node has the block | Four cuts of an agent | 26 |
| A write ends on the primary's receipt alone | Three cuts between servers, and a kill | 0, and 372 with the new tenant |

With 11 hosts on 10 cores, `agents` held. `servers` failed `hints` on one agent of four: for 20 s after all servers had paused, and during a rebuild, a node got 30 to 700
prefetches a second, against about 1,500. That is the open finding on overloaded cores above.

### The runs at 8063ecf and ac50485

Each had 11 virtual machines (AMD EPYC, 48 cores in all, most of them 75 to 98% busy, a round trip of 3 ms, `link.gbps = 1`). The two commits differ in the product only by changes
for clang 14. One compute host paged without `UFFDIO_MOVE`, and so through the annex. Order between hosts was in doubt for 1.5 to 2.6 ms at the median.

| commit | faults | reads and writes, millions | violated |
|---|---|---|---|
| 8063ecf | `servers clocks agents`: 18 | 25.0, 5.4 | |
| 8063ecf | From outside, 16: four power losses, nine partitions, three pauses | 22.8, 4.9 | |
| 8063ecf | `others`, `servers` and `clocks` at once: 34 | 12.5, 2.8 | |
| 8063ecf | `losses`: 3 | 2.8, 0.8 | |
| ac50485 | `servers clocks agents --seed 5`: 18 | 16.1, 3.5 | **`hints`** |
| ac50485 | From outside, 13: three power losses, nine partitions, one pause | 16.7, 3.7 | |

**`hints` failed, and is open.** The last fault was a drain and a restart. For the next 10 s, while shards moved, each agent's main job got 200 to 1,050 prefetches a second against
about 4,500. Three agents finished a run of hints again just before the load stopped, and one did not. So it is not only a matter of overloaded hosts. Moves go ahead of
prefetches, but whether a wrongly learnt limit also slowed them is not known. The run was not repeated.

[README.md](../tools/promise_check/README.md) has the slowest calls of the four runs with one fault at a time.

- **A cut-off agent costs a single write one lease.** In ten cuts, 292 single writes waited over 250 ms, and two of them over 500, the longest 504. The slowest batch of writes took 691 ms, and one of
  reads 675. The table has never told batches from single calls, so the earlier 710 ms may have been a batch too.
- A server's power loss cost 364 ms once and 869 ms once. The second came while shards were still moving after the fault before, which fits a merge.
- A restart of all servers took 2,003 ms, against a timeout of 2 s, and happened to fail no call.

Not covered: relays (there was no crowd), `outages`, `etcd`, a slow path during faults, and the default timeout's wait for an agent, since the check's jobs set their own.

### Tests that changed, from 231fb60 to ac50485

Every removed or altered line of the tests, the models, the fault trials and the checkers was read. Those not listed follow a changed name or add a case.

| change | was the old one wrong? | verdict |
|---|---|---|
| `JobsThatMakeAnIncastAndNothingElseKeepTheirP99` runs with work uncharged (089edbc) | No: the simulator got more exact. | The same test as before, at 1.43. But **the default model breaks the promise there**: 743 against 314 µs, or 2.36. |
| The link's path tests | Yes: five bounds had been lowered. | All five are bdab308's again, on jitter with no tail and with its light probe. The tunnel that stalls, which bdab308 lacked, has 0.7 for 0.88 in its worst 100 ms. `Gates` is unchanged. |
| `BatchesWaitOnlyBesideAnotherTenantsBatches` (0ab7e35) | No: the product changed. | As strict: it asserts both the new rule and the old wait. No unit test says what an unpaced batch costs a neighbour's single reads. |
| Row caching (7cbc6a9) | Yes: they had been eased. | Stricter: one try for 100, and a fixed bound on the fetches. `CachedPiecesAreHitsEvenOnceReadsProveDense` now waits for the index, which is a little weaker. |
| `ALoneReaderTakesAShortcutPastASilentRelay` went with its feature (89d1399) | No. | **Weaker.** Nothing now holds such a reader under 1 ms. `ReadsGoRoundARelayThatFallsSilent` remains. |
| A third of the fault seeds send packed writes (9744815) | No. | Stricter, though those seeds now replay other histories. |
| The models have receipts; a lack of descriptors is tested under sanitizers; a container lacks `CAP_SYS_PTRACE`; calls without an agent | No. | Stricter. |
| `scenarios/tarnwell.toml` has jitter, and other lengths and think times | In part: it counted wasted blocks. | Its figures can't be compared with earlier ones. |
| `hints` judges the clients that write the shared region | No. | The same clients as before. The new tenant gives no hints. |

## The runs at 0f0be0d

These followed the last fixes of 0.3.0, on a 32-core virtual machine with a load average of 50 to 180. The reproductions, and the recorded load with its checker, are kept outside the tree.
No run lost an acknowledged write within the promises, or read wrongly.

| what ran, once each | outcome |
|---|---|
| The recorded load for 30 s under its default faults, seeds 101 to 108 | 10.3 million events under 626 faults of 48 kinds. Every check held. |
| At bea655f, for 40 s: two seeds that also lose two servers at once, and one with full stops, drains, old saves and a new server | 3.3 million events under 158 faults. Every check held, and only the first two saw `FF_DATA_LOST`. |
| 201 reproductions of earlier bugs | 189 passed, among them all 36 of the bugs that this release ends. So did those 36 without their triggers. |
| The README's first use, and the four Python examples of 6823144, unchanged | All were right. |

The checker covers linearizable blocks and rows, writes that take effect at most once, second copies, lost blocks, sealed and deleted regions, deadlines and recovery. It does not cover speed, shares,
revoked grants, damaged memory, full servers or restores. No seed drew the loss of a host or of all servers.

| the twelve that did not pass | cause |
|---|---|
| 6 | Known bugs that this release leaves: ended threads' buffers, jagged ids, `np.take`, small files, a slow server, and two dead servers. |
| 2 | They need a build of bdab308, and were not tried. |
| 3 | They expect what the release changes on purpose: a query after a replacement, a copy that starts without `adopt`, and `run` waiting for a daemon. |
| 1 | It attached before its agent listened, since it waits only for the servers. The socket came that late in 1 of 12 further starts, by 4 ms, and in none of 12 at 6823144. A copy that waits for it passed. |

**A mistake of mine.** I first started seeds 101 to 105 under `nohup`, and all five failed: seven daemons did not stop when told to. The faults stop a daemon by `SIGTERM`, `SIGINT` or `SIGHUP`, and a daemon
that starts with `SIGHUP` ignored goes on ignoring it. Nothing else was wrong in their 8.6 million events. The table has the same seeds with default signals. Four reproductions that send such signals were also run both ways, and passed both.

**A replaced test.** `test_a_daemon_outlives_the_command_and_saves_its_data` signals the pager itself and checks every word, and it fails if the pager is killed. But it ended within milliseconds of the signals,
where the reproduction waited a second. It now waits too, and it passed with a wait of 6 s.

**Four objections under limits** were [put down to other causes](bugs/failed-allocation-ends-a-daemon.md#what-testing-found). I agree with each, from the checker's output and the code, as the records were not kept.
A paused `sleep` got its `SIGHUP` again. Replaced versions go only after a running controller has missed the node for `reap_after_ms`, which fits agents that stopped long before their controller.
It is not shown that the agent which could not start a thread had yet to serve, since its last threads start after it accepts programs. It then stops as at a signal, so nothing is lost.

## The run at e5ab364

At e5ab364, the README's four commands for one machine, once each with a crowd on 20 cores and, beside that, without one on 12. The machine is a 32-core virtual one,
and had other work during `outages` and part of `network`. The load gained gathers of neighbouring ranges, and crowds that read in a shuffled order. Every check held in all eight.

| faults | crowd | injected, skipped | reads and writes, millions | relayed, millions | slowest call, s |
|---|---|---|---|---|---|
| `servers others etcd` | yes | 23, 1 | 6.4 | 0.89 | 2.00 |
| | no | 24, 0 | 7.0 | | 2.11 |
| `network` | yes | 16, 0 | 3.4 | 0.37 | 2.67 |
| | no | 16, 0 | 4.0 | | 2.05 |
| `outages` | yes | 3, 0 | 5.2 | 0.52 | 2.27 |
| | no | 3, 0 | 5.0 | | 2.30 |
| overlapped | yes | 40, 8 | 4.7 | 0.69 | 2.39 |
| | no | 42, 6 | 4.9 | | 2.48 |

Of the programs that paged, 31 ended with `SIGBUS` and a message, none for one server's fault alone. With one fault at a time, the slowest shared reads for one server's
fault were 1,282 ms (a restart on old data) and 879 ms (cut off from the agents).

Not covered:

- The reuse of freed pages. It needs objects over 1 MiB that fit in a quarter of the cap, and the check's cap is 4 MiB. `test_temporary_arrays_take_no_new_pages` checks it with no fault.
- Whether merges, reads from a base or a spot, and second copies of late prefetches happened. The load and the faults allow them, but the record has no count.
- The runs on 8 cores, of which one failed below.

## The run at 2479d12

The README's four commands for one machine, once each with a crowd on 20 cores and, beside that, without one on 12.
Then `servers` with a crowd on 8 cores, twice. The machine is a 32-core virtual one, whose host withheld about one core during the first pair.
`linearizable`, `fixed_content`, `nothing_lost`, `failover`, `paging` and `relays_ran` held in all ten.

| faults | crowd | injected, skipped | reads and writes, millions | relayed, millions | violated |
|---|---|---|---|---|---|
| `servers others etcd` | yes | 24, 0 | 7.0 | 1.12 | |
| | no | 21, 3 | 6.4 | | |
| `network` | yes | 16, 0 | 4.0 | 0.59 | |
| | no | 16, 0 | 3.9 | | `hints`, on one node |
| `outages` | yes | 3, 0 | 5.6 | 0.64 | `deadlines`: control calls of 4.0 s |
| | no | 3, 0 | 5.0 | | `deadlines`: the same |
| overlapped | yes | 40, 13 | 4.1 | 0.63 | |
| | no | 46, 8 | 4.3 | | `deadlines`: a batch of reads, 3.3 s |
| `servers`, on 8 cores | yes | 7, 3 | 2.0 | 0.30 | |
| the same, with 12 busy loops | yes | 6, 4 | 1.7 | 0.19 | `recovery`: not restored in 15 s; `hints`, on one node |

The overlapped runs schedule only 48 faults, so their counts here are too high. About 12,000 reads of a name found it replaced or deleted since they opened it. Of the programs that paged, 33 ended with `SIGBUS` and a
message. Under one server's fault, the slowest shared read took 317 to 1,732 ms by run.

- The record does not name a control call. One that returns no error after two timeouts fits `ff_detach`, which closes the job's two
  regions in turn. The job that deletes names is new, and leaves when that is refused, so no job may have detached in an outage before.
- The header now gives each block of a batch its own timeout (0ac5648), which allows the 3.3 s. The check still holds the whole call to one.
- `hints` also failed before 2479d12: in two of four runs on 8 cores, and once with a crowd on 20 cores and no fault.
  Two more `network` runs, made only to look at this, violated nothing. A node finished up to 30 runs of hints in 5 s, but had spells of
  5 to 15 s with none, often on all nodes together, and always recovered. So no job is stuck. The cause is not known: a rebuild or a wrongly
  learnt path limit at one server would fit. The wide write batches are new load, and may add to it.

## The run at d2a8ea3

The README's four commands for one machine, once each and two at a time, on 12 cores of a 32-core virtual machine:
17.5 million reads and writes and 11.2 million pages under 87 faults, and every check held. Four more faults were skipped, as copies
were still being restored. Of the programs that paged, 18 ended with `SIGBUS` and a message, none for one server's fault alone.

It could not be repeated on [separate machines](separate-machines.md): requests for ten and for seven were refused. So power
losses and clock steps were last tried at b03d57b.

| fault, one at a time | slowest shared read or write on a healthy host, ms | slowest sealed read, ms |
|---|---|---|
| None | 75 | 57 |
| A server is killed, or restarts empty, old or damaged | 114 | 40 |
| A server is paused, mute or cut off | 341 | 32 |
| A server is deaf | 512 | 46 |
| A server is cut off from only the servers, or only the agents | 569 | 31 |
| An agent is killed, paused or cut off | 498 | 51 |
| Controllers or etcd fail, also all at once for 35 s | 48 | 39 |

No call took more than 2.29 s, against a deadline of 2 s and the check's 1 s of grace.
