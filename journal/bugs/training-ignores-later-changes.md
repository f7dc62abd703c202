# Four requests of a training program were ignored in silence

**Found by.** Reading the Python package during independent testing.

**How it showed, and the fix.**

| request | what happened | now |
|---|---|---|
| `weight_decay` or `momentum`, set in a group later | Nothing. | The step raises. |
| `optimizer.state.clear()`, or a new `state` | The moments stayed. | It raises. Resetting would let a trainer that only frees memory erase what all trainers share. |
| Freezing one of an optimizer's two modules of a table | The other trained it, where tied weights freeze together. | The step raises. One switch for each table was rejected, since freezing a serving module would then stop a trainer in the same process. |
| A negative id in a feature that is being learned, or in `put_tensor` | It counted from the end. | It raises, as for other features. |

**Cause.** Each check was made only at the start, or only on one path.

**Test.** `test_an_option_that_is_set_later_is_not_ignored` and the two after it in tests/python/test_torch_optimizers.py, and test_pyg_learned_features.py.

**Cost.** None. Modules with an `lr`, or with different optimizers, are separate trainers, and still freeze separately.
