# Tests of the Python package whose verdicts depended on speed

**Found by.** A reading of the tests. None of these was seen to fail. Forty-one files also passed on three cores beside a busy loop, while one of their processes after another was stopped for up to a second.

| test | what could fail it | now |
|---|---|---|
| `test_hinted_rows_are_fetched`, `test_the_rows_are_fetched_before_they_are_read` | The agent counts a prefetch before the program has cached it, a read waits only 50 ms for that, and a hint that meets a stall is dropped. | Each tries with new jobs until one meets the same bound. |
| `test_workers_share_the_cache_and_keep_the_version`, `test_hints_pause_only_while_nothing_misses` | They took rows that had been read once for cached. | They first read until nothing misses. |
| `test_a_step_under_way_holds_up_snapshots_and_no_writer` | An opening and a write had 1.5 s. | The write has a job of its own, with 60 s. The snapshot that must time out has 6 s. |
| `test_a_synced_successor_is_renamed_while_a_server_is_down` | The renaming had 5 s. | It has 60 s, and may no longer raise. |
| `test_ctrl_c_during_a_fork_is_raised`, `test_ctrl_c_during_a_close_is_raised`, two of test_disks_after_losses.py | They waited 3, 5 and 15 s for what must come. | They wait 60 s. |
| `test_ctrl_c_ends_a_long_call` | Its signal could come before `pytest.raises`, and end the whole file. | The timer starts within that block. |
| `test_duckdbs_method_unites_files_by_name` | Any slow run passed for the hang, and the hang needed the main thread to win a race. | The other thread waits until the main one is inside DuckDB, and the time starts only then. |
| `CachedOpensTest.ACloseTakesNoMoreWorkAmongManyOpenings` | Time that a host withholds can count as the thread's. | One of three tries must meet the same bound. |

**Left.** `test_files_that_one_server_gets_back_do_not_wait_behind_other_losses` keeps its 15 s, since its bug was a delay.

**Cost.** About 5 s.

**Undone in part.** Four of these limits were what their tests were about, so they are back: 1.5 s for the writer beside an open step, 5 s for the renaming (which still may not raise), and 15 s for the two waits
in test_disks_after_losses.py. A test that needs real time belongs with the others that do, and not under a longer limit.

So are the four short terms of `test_an_append_ends_whole_though_its_first_terms_are_too_short`, which had been cut to two for fear that its oustings could outlast the header's record of 24.
That was a guess. In 400 runs at a load average of 50 on 32 cores, there were none in 287, and three at most.
