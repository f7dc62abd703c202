# The final check of release 0.8.0

Does the release still pass the old reproductions, open what earlier releases saved, and install? The check was made apart from the writing of the code.
It found no loss and no wrong answer. Two scripts that judge p99 failed in three of their nine runs on reserved cores, and that was not traced.

| commit | what it is |
|---|---|
| c5affe9c | Release 0.7.0. |
| 242b06b4 | The same, with the new names. |
| daac3f0e | All of 0.8.0's changes but the next two. |
| 858ac0f8 | The frozen code. It differs from daac3f0e in the row cache's eviction. |
| 67c05d24 | That, with one fix of the mount. |

All ran on one VM of 32 cores, beside builds and other tests, at loads from 30 to 175. Runs "on reserved cores" had 6 to 16 cores to themselves, but shared the kernel and the caches.

## The old reproductions

`faults/run_all.py` has 387 scripts, of which 19 judge times. Which of them were right at d7bd88e0 was taken from their own record, since that commit was not built.

| commit | scripts | right as they are |
|---|---|---|
| c5affe9c | the 368 that judge no time | 354 |
| daac3f0e | the same | 355 |
| 858ac0f8 | the 65 of rows, tables, training, histories and users | 61 |
| 67c05d24 | 22 of the 23 that mount a folder | 21 |

These are all that were not right in some run.

| script | why | then |
|---|---|---|
| `table_in_eval_keeps_moving_under_ddp` | `eval()` no longer freezes a table. | A break in 0.5.0's changelog. |
| `penalty_pass_revives_cleared_gradients` | A penalty on all parameters raises. | The same. |
| `write_that_ignores_the_flag_is_lost` | A row's copy is a plain read-only array. | The same. |
| `seeded_sampler_repeats_in_every_worker` | PyG refuses a directed graph from `from_edges`. | A break in 0.6.0's changelog. With `from_edge_index` it is right. |
| `refused_rewrite_empties_the_file` | Polars empties the file itself. | It was wrong at d7bd88e0 too. `test_a_refused_rewrite_like_polars_does_no_worse_than_a_local_disk` replaced it. |
| `damaged_hot_block_blocks_rebuild`, `drain_discards_the_sound_copy`, `status_looks_sound_while_a_block_is_gone`, `unread_damage_is_never_mended` | They look for a block only in the first 8 MiB of each mapping, and often don't find it. | With a search of every resident page, all are right at 858ac0f8. |
| `first_small_cluster_dies_with_one_host` | It reads a page that has moved. | With the new path it is right. |
| The two `old_controller_*` | They had no build of bdab308 at first. Then that release's servers, built with `-O0`, hung after their save, before any new code ran. | With those servers killed after the save, both are right. |
| `checkpoint_of_last_release_does_not_load`, `status_of_last_release_reports_losses`, `slice_cannot_be_cached_by_joblib`, `compiled_step_fails_under_pytorch_2_14` | They lacked a build of 6823144, joblib or PyTorch 2.14. | With those they are right. |
| `stopped_program_loses_its_mapping` | It was wrong once, at daac3f0e and a load near 90. It has 768 threads and a timeout of 500 ms. | It was run again on reserved cores, to tell a starved script from a wrong one, and was right at 858ac0f8. |
| `query_of_many_files_drops_rows` | It passed its limit of 100 s at daac3f0e, and again on six reserved cores at 858ac0f8. Another try was cut short. At 0.7.0 it had only just ended. | In a copy that times its phases, 0.7.0 and 858ac0f8 side by side both gave right sums, in 97 s. |

That last query is slow: over 12,000 files on the mount it takes 42 to 45 s at first, and then 12 to 16 s. It is not known whether 0.4.0 was faster.

### Those that judge times

They ask for an idle machine, and there was none. Each that was wrong on shared cores was run again on reserved ones, and this table has every such run.
Of the other 11, each was right on shared cores at both 242b06b4 and 858ac0f8. The figures are ratios of p99, whose limit is 1.5, unless they say otherwise.

| script | shared, 242b06b4 | reserved, 0.7.0's code | shared, frozen | reserved, frozen |
|---|---|---|---|---|
| `released_prefetches_bury_a_node` | **1.50** | **1.59**, 1.07, 1.17 | | **3.03**, 1.17, 1.33 |
| `starting_jobs_stall_reads` | **1.85** | 1.18 | | **1.52**, 1.07 |
| `reads_wait_for_a_preempted_bulk_thread` | **2.44** | 1.17 | | 1.30 |
| `reads_wait_for_the_agents_prefetch_work` | **1.74** | 0.45 | | 0.94 |
| `ninth_read_queues_behind_prefetches` | 1.16 | | **2.29** | 1.27 |
| `put_raises_read_p99` | **2.0** | | | 1.0 |
| `hint_window_caps_a_share`, off its share | 8% | | **29%** | 0% |
| `auto_slower_on_long_slices`, time, limit 1.03 | **1.07** | | | 0.87 |

The first two were wrong on reserved cores too. Their further runs were made to compare the releases and the control, and don't cancel that.
The first one's control gave 1.04 and 1.35, with a p99 of 1,111 and 86 µs before any prefetch, so the noise is as large as the effect. Only an idle machine can settle these two.

## The simulator

A seed takes 0.105 CPU seconds, so 100,000 take 2.9 core-hours. These smaller runs had no failure, and so no false alarm to repair:

| commit | first seed, and how many |
|---|---|
| 242b06b4 | 1: 10,000. 600,000,000: 100. |
| c5affe9c | 100,000,000: 1,000. 500,000,000: 500. 1,000,000,000: 2,000. 1,100,000,000: 500. 2,000,000,000: 3,000. 2,100,000,000: 500. |

They are of 0.7.0's code. The frozen code, 858ac0f8, then ran 144,000 seeds on a machine of its own, and **one failed**:

| first seed | how many | failed |
|---|---|---|
| 1 | 100,000 | 0 |
| 100,000,000 | 5,000 | 0 |
| 500,000,000 | 4,000 | **1**: seed 500001992 |
| 600,000,000 | 1,000 | 0 |
| 1,000,000,000 | 10,000 | 0 |
| 1,100,000,000 | 2,000 | 0 |
| 2,000,000,000 | 20,000 | 0 |
| 2,100,000,000 | 2,000 | 0 |

That was [a real loss in a drain](bugs/a-drain-moved-shards-into-a-lost-rack.md), which 0.7.0 has too, and it is fixed. The whole sweep was not repeated after the fix. [One process for each core](figures-of-0.8.0.md#what-was-not-measured-and-why) runs seeds over three times as fast as one process for all.

## Saved clusters

The samples in `tests/control` covered formats 1 to 5, but that of format 4 had no sealed files, snapshot or state. There are four new ones, each saved by the release itself:

| sample | release | besides plain regions, a tenant and a grant |
|---|---|---|
| `format-4-trained` | 0.3.0, 0c74b1da | A grown table with Adagrad's state, and its snapshot on disks. |
| `format-6` | 0.5.0, 63165c06 | Also a renamed folder. |
| `format-7` | 0.6.0, f0f82c55 | Also a table with inline states. |
| `format-7-keyed` | 0.7.0, c5affe9c | Also a keyed table, and a checkpoint in place of the snapshot. |

`test_frameworks_saved_clusters.py` takes another step in each, whose result is right only if the state came through. It also deletes the servers' saves, and restores from the disks alone.

At 858ac0f8, whole folders from 0.2.2, 0.3.0, 0.5.0, 0.6.0 and 0.7.0 were also opened in place, with etcd's own files and tables of 100,000 rows. All were whole. From 0.3.0 on, Adam went on as it does on a local array, also after a restore.
For bdab308, c4b46dc and d7bd88e0 the evidence is their samples.

## Old programs

At 858ac0f8 all eight examples of d7bd88e0 pass that commit's own tests of them, unchanged. The two in C and C++ do so with its headers and with the new ones.
The library exports every function of 0.4.0, 0.5.0 and 0.6.0. It lacks one of 0.7.0, `ff_region_first_block_term`, as the changelog says.

## Packages

At 67c05d24 each of these ran the README's first use outside the checkout:

- The wheel, in a new virtual environment.
- The Debian package, installed by `dpkg -i` over a private overlay of the system's folders. Its removal left neither the commands nor the Python package. Its units were not started, since the machine has no systemd.
- `pip install git+file://...`, which built its clone from nothing. It was given the preset's `-O2` and the compiler cache, so CMake's default of `-O3` was not tried.

`tests/packaging/check.sh` had run only an example. It now runs the README's first use too, with each form.
