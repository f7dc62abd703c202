# A graph store that 0.3.0 had pickled was unusable

**Found by.** Independent testing of the fixes to training, graphs and conversions.

**How it showed.** It loaded, and a loader over it raised `AttributeError`.

**Cause.** The store had gained an attribute, and a field of its graphs had changed its meaning.

**Fix.** Loading drops what can be made again from the edges.

**Test.** `test_a_graph_store_loads_as_release_0_3_0_pickled_it`.

**Cost.** None.
