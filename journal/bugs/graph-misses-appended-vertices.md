# A graph went by its tables' old lengths

**Found by.** Independent testing of graphs and the PyG loader.

**How it showed.** After another handle's appends, a new `Graph` silently lacked the new vertex and edge. An older one raised `IndexError` for a vertex that its own walks reached.

**Cause.** `Graph.__init__` took `shape`, which is the length last seen, and fixed `vertex_count` for good.

**Fix.** Each call begins with `len` of its tables, and goes by those lengths throughout. The counts are properties. The two ends of `indptr` are checked again whenever a count has changed,
so a graph whose edges have been appended but whose vertex has not is refused.

**Test.** `test_a_call_sees_anothers_appends` and `test_edges_that_no_vertex_has_yet_are_refused`.

**Cost.** A read of each writable table's length in each call, usually from the cache. Sealed tables and ndarrays pay nothing. Not timed.
