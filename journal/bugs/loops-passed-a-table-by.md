# Loops that look for `weight` or `reset_parameters` passed a table by

**Found by.** The known issues, and independent testing of clients.

**How it showed.** `model.apply` with `hasattr(module, "weight")`, or a call of every `reset_parameters` between folds, left the table as it was. In a module that release 0.4 had pickled, `torch.tensor` of the switch gave a zero.

**Cause.** The modules had neither attribute. An old switch only changed its class, which PyTorch doesn't dispatch on.

**Fix.** A module that isn't frozen has both, and any use raises. `weight` is not the switch, whose shape would pass for the table's. An old switch has its tensor swapped within the object, which its optimizers keep. `functional_call` now also refuses a switch that is given to a module which has none.

Three cases are no better in PyTorch, and each has a test that shows so: a loop by class misses its other embeddings, a step in `backward` comes before clipping, and `functional_call` with another model's parameters keeps a buffer as it does a sealed table. Ranks that average gradients themselves are refused before a step.

**Test.** `test_a_loop_that_picks_weights_by_name_reaches_a_table_or_raises`, `test_training_that_release_0_4_pickled_goes_on`, and the three tests from `test_a_loop_by_class_misses_pytorchs_other_embeddings_too` on.

**Cost.** A program that resets or initialises every module must now leave ours out, or freeze it meanwhile.

**Caused by the fix.** At first a frozen module had both too. Independent testing found that PyG's `GAE` then could not be made around one, since its constructor resets every child: `test_freezing_leaves_a_module_out_of_a_librarys_resetting`.

**Left.** A loop over `named_parameters()` that wants the word `weight` in a name still meets nothing. Registering the switch as `weight_table_switch` was built, and ended that case. But a distributed checkpoint of 0.8.0 with an optimizer's state then lacked a key, since those go by parameters' names. Programs that give the documented name broke too, and one that compares a name in order to freeze the table would do so in silence. Loops that want a name to end in `weight` would still have missed it, so it was undone.
