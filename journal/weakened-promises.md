# The promises that 0.3.0 weakened, and where each stands

Comparing the manual of 0.2.2 (6823144) with that of 0.3.0 (0c74b1da) shows 18 promises that were weakened, and 18 limits or assumptions that were added. Most followed a failing run.
A weaker promise is no fix, so each was looked at again. The states come from reading the manual, the tests' marks and the linked entries. Where one is still open, its row says why.

| state | meaning |
|---|---|
| Restored | The earlier promise holds again, or the limit is gone. |
| Accepted refusal | The earlier behaviour gave wrong results, so the call is now refused, or does only what is safe. |
| No fix possible | The linked entry shows why the wider promise can't hold beside the others. |
| Still open | A fix may exist, and none has been made. |

## Promises that were weakened

| what changed | state today |
|---|---|
| The five promises held in the simulator at Tarnwell's size, and then "have not been shown" to. | **Restored** for right answers, writes and shares, by a new run. **Still open** for p99, which broke for 85 of 368 readers. In a quarter of that cluster [the waits are for threads](bugs/link-promises-still-broken.md#run-again-on-040), and the simulator has fewer kinds of those than the daemons. |
| Demand p99 held beside a flood of demand reads (1.11 times) and on a slow path (1.48), and then broke (13 and 2.5). | **Still open**, and much narrower. After [the flood's fix](bugs/flood-of-reads-queues-others-for-threads.md), five runs gave 1.22 to 1.33, but a flood of just eight reads a node gives up to 1.8. After [the slow path's](bugs/tries-overshoot-a-slow-hop.md), five gave 1.11 to 1.29, but a few simulated seeds of 100 still break it, since [finding a slower hop takes one queue](first-queue.md). |
| Programs could only read their job's cache. Then any of its processes could spoil it for the others. | **[Restored](bugs/stray-write-spoils-a-jobs-cache.md)** where the processor has memory protection keys. **Still open** elsewhere, because programs fill the cache themselves, and so must be able to write it. |
| A job took at most 18% more memory than its cache, and then up to a third. | **[Still open](bugs/a-job-takes-more-than-a-fifth-over.md).** The rows' index, the spare pages and each thread's buffers lie outside the budget. Of three remedies, one saves too little, one nearly halves the cache for short rows, and the third was not built. None bounds the threads' buffers. |
| Rebuilding 512 GiB took 3 s by arithmetic, and then 25 s, so a second loss has longer to strike. | **Still open.** It is the price of [groups](groups.md), in which 7 servers share a rebuild, and two deaths can harm only one group. |
| `run` and private mappings need Linux 6.8. They refuse direct `mremap`, `vmsplice`, guards and `io_uring_setup`, and `sudo` may gain no rights. | **Accepted refusal.** It ended [six ways to get wrong bytes](fence.md). |
| `run` no longer waits for descendants, or passes signals to them. | **Accepted refusal** to stand between a program and its shell. [It becomes its program](detached-pager.md), so both are as in a plain run. |
| Rows that span blocks can't be written by default. `put` no longer overwrites in place, or writes another tenant's region. | **Accepted refusal.** [Only a block is atomic](only-a-block-is-atomic.md), so those gave torn rows and mixed files. |
| `Lookahead` no longer reads ahead in every iterable. Single rows and slices are read-only. | **Accepted refusal.** The first gave [wrong batches](lookahead-by-type.md), and the second [lost writes](copies-and-views.md). |
| A new query through fsspec saw a replaced file's new version, and then got `ESTALE` until `invalidate_cache()`. | **No fix possible.** [A new query and an old one make the same calls](bugs/duckdb-applies-an-old-footer.md), and need different versions. |
| fsspec no longer reads Parquet files ahead. | **Still open**, by choice, and only a matter of speed. [It gained pyarrow 3 to 17% on one large file](columns.md), and took up to 128 MiB. |
| Open regions worked with no controller. Then a node had to reach half of the servers, and a deletion could take 5 s. | **[No fix possible](promises-of-the-control-plane.md)** while revocations hold. It has since narrowed again: a node needs more than half, [for private regions too](bugs/private-regions-outlasted-their-rights.md). |
| They don't work on a node that was listed as absent before. | **[No fix possible](promises-of-the-control-plane.md)**, unless every deletion takes 5 s for as long as any host is switched off. |
| After a full stop, every holder of a copy must start or be forgotten. | **[No fix possible](promises-of-the-control-plane.md).** The missing one may be the only witness of a restore. |
| A restore deletes private regions, and so did every full stop without the host's `/dev/shm`. | **Restored** for a full stop, if [the agent's folder has stayed](bugs/restore-with-no-folder-undoes-a-workers-write.md). For a restore, or with neither, there is **[no fix possible](promises-of-the-control-plane.md)**. |
| A forgotten server gave lost blocks back from any save. Then, of two, only the one that was heard last did. | **Restored** for [either of them](bugs/a-forgotten-base-gave-nothing-back.md). A copy that may have missed a write is an **accepted refusal**, since it would give old bytes back. |
| An open file on the mount kept its version, but then not after its region was deleted by other means. | **Accepted refusal** for the mount's own `unlink` of an open unsealed region. For `ff_delete` there is **[no fix possible](bugs/mount-unlinks-an-open-region.md)**, since it promises that no later call succeeds. |
| The simulator's seeds with damage fell from 10,000 and 20,000 to 4,000 each. | **Restored.** Runs of 10,000 and 20,000 found [timeouts](bugs/state-of-a-corrupt-row-timed-out.md) and [a missed step](bugs/a-mend-dropped-an-unpaid-debt.md), which are fixed. |

## Limits and assumptions that were added

| what was added | state today |
|---|---|
| The stale read on a frozen VM became an assumption, and left the known issues. | **[No fix possible](bugs/frozen-clock-gives-a-stale-read.md)** while hits are local. It is a known issue again. |
| NumPy and PyTorch are assumed to obey the read-only flag. | **Accepted refusal** for `np.add.at` and DLPack on a row or a slice. So it is for `torch.from_numpy` and `as_tensor`, from PyTorch 2.3 on. **[Still open](bugs/write-that-ignores-the-flag-is-lost.md)** for `torch.frombuffer` and after `np.asarray`, where no code of ours runs. |
| An unprivileged program is assumed to leave a mapping alone, and any program to give it no advice through io_uring. | **[No fix possible](bugs/unfiltered-calls-on-a-mapping.md)**, short of taking `sudo` and io_uring from every program that has a mapping. It is a known issue again. |
| A restore is assumed to leave a witness, and its backup to be of a stopped cluster. | **[No fix possible](promises-of-the-control-plane.md).** Two more kinds of witness now count. |
| A forgotten server is assumed to have ended, and each node id to have one running agent. | **Restored** for [the server](bugs/replaced-servers-went-on-serving.md), unless its successor runs on [an exact image of its machine](bugs/copied-folders-unfence-cut-off-servers.md). **Restored** for [two agents](bugs/two-agents-spoke-for-one-node.md), with that exception too, and unless most servers are replaced with the first. |
| `invalidate_cache()` is the caller's word that no query is unfinished. | **Accepted refusal**: such a query now raises. If one thread fetches from it just while another makes a new one, there is **[no fix possible](bugs/duckdb-applies-an-old-footer.md)**. |
| DuckDB's `read_parquet` with `union_by_name` can hang. | **[No fix possible](bugs/duckdb-hangs-on-its-own-lock.md)** outside DuckDB. |
| A mapping needs spare addresses and descriptors to follow a restarted agent, or ends with `SIGBUS`. | **Restored** for [a passing shortage](bugs/mapping-dies-of-a-passing-shortage.md). **Still open** for one that outlasts the timeout, or leaves a thread no addresses to wait in. A reserve would cost every mapping 120 MiB of addresses, and another thread could take it as it was released. |
| A graph's arrays must not change during a call. | **[No fix possible](limits-of-tables-that-stay.md)**, short of a snapshot for each call. |
| A loop over `grad` doesn't reach a table. | **[Restored](gradient-of-rows.md)** for clearing, scaling and clipping. Operations that need every row are an **[accepted refusal](limits-of-tables-that-stay.md)**. |
| A table with an optimizer's state can't have a prime width above 1,024. | **[Restored](bugs/prime-width-had-no-state.md).** |
| A checkpoint of several tables refuses `replace`, and a restore could be left half done. | **Restored** for the restore: [all names change at one moment](many-names-at-one-moment.md). `replace` is an **[accepted refusal](bugs/stopped-writer-fails-snapshots.md)**, since a reader opens tables one by one. |
| A snapshot can time out, can hold a large call for over 0.2 s, and ignored Ctrl-C. | **Restored** for [Ctrl-C](bugs/failed-snapshot-leaves-its-tables.md). For a stopped step there is **[no fix possible](bugs/stopped-writer-fails-snapshots.md)** but to fail it, and no write may fail because of a snapshot. The 0.2 s is **still open**, because a large call shares its links with the copying. |
| Replacing a synced region freed it before the new one was on disk. | **[Restored](bugs/power-cut-after-replacing-loses-both.md).** A sealed successor is synced first. |
| After a power cut half of the servers must start. A third server needed spare memory. One bad disk failed every `sync`. | **[No fix possible](bugs/half-of-the-servers-must-start-after-a-power-cut.md)** for the first. **Restored** for [the third server](bugs/full-server-stands-in-for-nobody.md) and [the bad disk](bugs/bad-disk-stops-writers-of-synced-files.md). |
| Shards could stay in `lost_shards` after late disks. | **[Restored](bugs/late-saves-lacked-their-files.md).** |
| A rack's loss was one loss only if no server was being drained. | **Accepted refusal.** [`drain` refuses to put all copies in one rack](bugs/a-drain-put-all-copies-in-one-rack.md) unless it is given `--together`, and `status` then counts those shards. |
| Region ids can run out, a lost `agent-N.holds` ended a version, and a burst of changes failed. | **Still open** for the ids. They have 32 bits on the wire and on disk, and cached sealed blocks are right only because none is reused. [No tenant can take the others'](bugs/one-tenant-takes-all-region-ids.md). **Restored** for [the version](bugs/lost-file-of-holds-frees-a-version.md), until its room is needed, and for [the burst](bugs/busy-controller-fails-changes-early.md), within its callers' deadlines. |
