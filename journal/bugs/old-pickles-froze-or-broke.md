# A model of release 0.2 stopped learning, and old graphs and loaders broke

**Found by.** Independent testing of upgrades.

**How it showed.** A module that got its `lr` only after loading learned nothing. A `Graph` of 0.2.2, and a `NeighborLoader` of 0.3.0, raised `AttributeError`.

**Cause.** An earlier fix loaded a module with no `lr` as frozen. The other two classes had gained attributes.

**Fix.** Such a module is not frozen, but idle while nothing trains it, as in 0.2. A graph gets the attributes that it lacks. A loader says that it must be made anew: it holds no data, and its sampler had its weights built in, which defaults could drop in silence.

**Test.** `test_a_model_that_release_0_2_saved_is_loaded` and `test_a_graph_that_release_0_2_pickled_is_loaded`.

**Cost.** None.
