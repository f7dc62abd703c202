# Persistent workers refused features in an np.matrix

**Found by.** Independent testing of the fix for [new features](loader-misses-new-types-and-features.md), which caused it.

**How it showed.** With `filter_per_worker`, a pass raised `TypeError` for features such as SciPy's `todense` gives.

**Cause.** Their bytes were taken for a digest by the rule for storing, which refuses subclasses of ndarray.

**Fix.** The digest is of the plain array, which is what the workers read.

**Test.** `test_persistent_workers_read_features_of_any_class_of_array`.

**Cost.** None.
