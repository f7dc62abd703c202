# A mapping ended its program if it lacked descriptors as its agent restarted

**Found by.** Testing of [the library without memory](library-without-memory.md).

**How it showed.** A program that had no spare descriptors or addresses at that moment ended with `SIGBUS`, however soon it would have had them again.

**Cause.** The first try to attach again that met a shortage failed the call. Other programs can repeat a call, but for a page fault an error is fatal.

**Fix.** A paging job says why it waits, and keeps trying until its timeout, as it does while the agent is away.

**Test.** `test_a_passing_lack_of_descriptors_only_delays_it`, which failed before the fix.

**Cost.** A program whose shortage lasts ends after the timeout, and not at once.

**Left.** A lasting shortage still ends the program: `test_a_lasting_lack_of_descriptors_does_not_end_it` is an expected failure. So does a lack of the 7 MB of addresses in which a thread waits.
A reserve was not built. It would take a dozen descriptors and 120 MiB of addresses from every program for each mapping, and another thread could take them as they were released.
