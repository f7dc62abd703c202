# A table's gradient was cleared, kept or scaled otherwise than a parameter's

**Found by.** Independent testing of training recipes against plain PyTorch. Of 1,000 random orders of passes, clearing, clipping and steps, 231 differed.

**How it showed.** None of these raised.

| recipe | result |
|---|---|
| `model.zero_grad()`, then a batch that doesn't use the table | It took its last gradient again. |
| A pass for a penalty on all parameters, after `zero_grad()` | All earlier batches were applied again. |
| The dense optimizer clears more often than the table's | Accumulated rows were dropped. |
| `zero_grad()` after a pass under `no_sync` | That pass was kept. |
| `eval()` under DDP | The table took its last gradient at every step. |
| A pass outside DDP's wrapper before the usual one | It was summed over the ranks, not averaged. |
| `model.zero_grad()` after an overflow | `GradScaler` skipped all later steps. |
| Our clipping after an overflow | The dense weights became NaN. |
| PyTorch's clipping of an optimizer's groups | The gradient was multiplied by the limit. |
| PyTorch's clipping of the model, or a loop that scales each `grad` | The table was passed by. |
| `backward(inputs=[pooled])` | The table got a gradient. |
| A step in a hook after accumulation | Each step was a batch late. |
| Two modules of one table with an optimizer each, under DDP (found while fixing the rest) | The first got both gradients. |
| A step after `zero_grad(set_to_none=False)` (likewise) | Adam didn't count it. |

**Cause.** The rows lay outside PyTorch, and their fate was inferred from marks in two other gradients.

**Fix.** [The rows are the switch's `grad`](../gradient-of-rows.md). A module with an `lr` has taken its step before any clipping, so no fix can reach it, and it warns.

**Test.** tests/python/test_torch_random_recipes.py compares 100 seeded orders of 30 moves with PyTorch in one process, and 30 in two ranks. Both tests fail without the fix, as do most cases of test_torch_gradients.py, and `stop_in_eval_mode` and
`keep_each_modules_gradient_for_its_optimizer` in test_torch_ranks.py. `test_an_optimizer_of_all_parameters_may_finish_first` never cleared the table's optimizer. It now does, and `test_a_step_is_refused_if_only_a_dense_optimizer_cleared_the_gradient` has the old loop.

**Cost.** About 0.1 ms a step. A loop that clears only PyTorch's optimizer now raises, and so does an operation on `table_switch.grad` that has no right result.
