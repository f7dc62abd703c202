# A signal to the job's group came twice

**Found by.** Independent testing of `fairfetch run` and mappings.

**How it showed.** The program got one `SIGINT` twice in about half the tries.

**Cause.** `run` shares the program's group, and passed on whatever didn't come from the terminal. Linux doesn't say whether a signal was for a group.

**Fix.** An idle process in the group blocks every signal. `run` asks it whether it has the same one from the same sender, and if so passes it on only
to those outside the group. It has another name, so that `pkill fairfetch` misses it.

**Test.** `test_each_signal_comes_once` in tests/python/test_run_signals.py. It failed with the programs of c4b46dc.

**Cost.** One more process. A signal to `run` alone is passed on 20 ms later, in case a service manager is signalling its processes one by one, and
paging waits meanwhile.

**What failed.** At first every such signal waited, so 50 a second stopped paging altogether: `test_paging_goes_on_under_a_storm_of_signals`. Now a wait
in vain is followed by 200 ms without one, and the pager takes a step between any two signals.

**Not chosen.** Taking `run` out of the group is not allowed to a session's leader, as under a service manager. Giving the program a group of its own
would mean managing the terminal, and still not tell whether a signal was meant for its children.
