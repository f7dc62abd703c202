# Under PyTorch before 2.5, tables learnt wrongly or not at all

**Found by.** Independent testing of the stated requirements.

**How it showed.** Under 2.4 a reentrant checkpoint dropped a table's gradient, under 2.3 a loop over the parameters passed a table by, and under 2.0 every backward pass raised.

**Cause.** The package allowed any release from 2.0, relied on private parts of each, and was tested from 2.10 on.

**Fix.** `fairfetch.torch` refuses a release before 2.5 at import, and its code for earlier ones is deleted.

**Test.** `test_a_pytorch_under_which_tables_would_learn_wrongly_is_refused`.

**Cost.** Users of those releases must upgrade. Ten files of tests were run under 2.5, and no result was wrong. Three uses raise there: a conjugate of a state, a step by `lr` under `FlopCounterMode`, and `get_model_state_dict` of a collection.
