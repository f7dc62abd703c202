# A graph's header was given as rows

**Found by.** Independent testing of the clients.

**How it showed.** `job.table(name, np.int32, 2)` of a graph gave its header as the first rows.

**Cause.** The check for known formats lacked the graph's.

**Fix.** It is refused, as strings and lists are.

**Test.** `test_a_graphs_header_is_not_given_as_rows`.

**Cost.** None.
