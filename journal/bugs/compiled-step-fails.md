# A step under `torch.compile` raised `AttributeError`

**Found by.** Independent testing of training recipes.

**How it showed.** Compiling a whole training step, or a pass of a module with an `lr`, failed inside ctypes.

**Cause.** The compiler takes every Python function that runs within a compiled one, and only the lookups were kept from it.

**Fix.** All that a program or autograd calls is marked `outside_graphs`: the step, clipping, `backward`, the hooks, the callbacks and the tensors' operators.
Marking only the step was not enough. Two compiled passes then ended with `SIGSEGV`, in the call of C that sums their rows.

**Test.** tests/python/test_torch_compiled_steps.py compiles each part of a step in turn, and test_torch_ranks.py a model under DDP.

**Cost.** None without the compiler. With it, the graph breaks at each of these.
