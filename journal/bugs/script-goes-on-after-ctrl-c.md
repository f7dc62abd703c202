# A script went on after Ctrl-C had killed a program under `run`

**Found by.** Independent testing of `fairfetch run`.

**How it showed.** In `fairfetch run -- step1; step2`, bash started the second step on the first's half-made output.

**Cause.** `run` exited with 130. A shell takes any exit to mean that the interrupt was handled.

**Fix.** If the program died of `SIGINT`, so does `run`, once it has cleaned up. Other signals still give 128 + N: shells treat that alike, release
0.1's callers expect it, and a core dump of `run` could replace the program's.

**Test.** `test_run_dies_of_the_interrupt_that_its_program_died_of`, in tests/python/test_run_signals.py.

**Cost.** None.
