# A snapshot dropped or tore an optimizer's state

**Found by.** Independent testing of the catalog, and reading the code.

**How it showed.** A private table's copy had no state. A state that was also named among the sources had rows of 5 and of 21 steps.

**Cause.** States were found by listing, which shows no private one. A server freed a source's old bytes with its first copy, though a second was to come. A state alone had no moment, since steps claim only their table. And a state's copy was placed like its source, which may have grown further than the table's copy.

**Fix.** The library also finds the private states that its process has made. The agent refuses a snapshot that lacks one, or that has a state without its table. Old bytes are kept until a source's last copy. A state's copy is placed like its table's copy.

**Test.** `StepsTest.ASnapshotOfAPrivateTableHasItsStateOrIsRefused` and `StepsTest.AStateThatASnapshotNamesTooHasOneMoment`. The placement has no test, since its race was never seen.

**Cost.** A private table with two optimizers of one rule can't be copied.
