# An agent's death ended the build of a graph

**Found by.** Reading the code.

**How it showed.** `from_edges` raised `WRITE_UNKNOWN` if its agent died during one of its writes. The chunks were spent by then.

**Cause.** It passed every error on, though all its writes can be repeated.

**Fix.** A run's write is repeated. A doubt in the graph's own region, which can then not be sealed, begins the merge again. Each is tried three times.

**Test.** `test_a_build_outlasts_a_write_in_doubt`.

**Cost.** The sorted runs are kept until the seal, and no longer only until the merge has ended. The peak of room is the same.
