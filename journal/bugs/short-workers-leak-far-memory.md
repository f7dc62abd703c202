# Short workers leaked far memory

**Found by.** Independent testing of `fairfetch run` and mappings.

**How it showed.** A program of 32 MiB that forked one short worker at a time filled 896 MiB within 60 forks, and ended with `SIGBUS`.

**Cause.** When a process ended, its pages that were being evicted kept their hold on their blocks. The parent's next version of each needed another
region.

**Fix.** An ended process gives up every block, once its writes are over.

**Test.** `test_ended_workers_keep_no_room`, in tests/python/test_same_result.py. It failed with the programs of c4b46dc.

**Cost.** None.

**Wrong guess.** One rerun of the original case stopped at its limit of 20 s, and I took that for a new hang. Four runs side by side then advanced
evenly: the machine was overloaded.
