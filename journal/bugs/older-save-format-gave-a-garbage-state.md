# The older format of `torch.save` loaded an optimizer's state from unfilled memory

**Found by.** Independent testing of keyed tables, with a numbered one as its control.

**How it showed.** The rows were right, and the next step was wrong.

**Cause.** That format fills its tensors only after all has been unpickled, and the state was stored during the unpickling.

**Fix.** The state is packed as its table's rows are, which in that format is an array. One in a file of an earlier release is stored when its optimizer first uses it.

**Test.** `test_the_older_format_keeps_an_optimizers_state`.

**Cost.** None.
