# A lookup that a reentrant checkpoint only used took a step of its own

**Found by.** Independent testing of the Python package.

**How it showed.** With Adagrad a weight became 0.8293, where PyTorch's was 0.9000.

**Cause.** Only a lookup within the recomputation tied the nested backward pass to [the outer one](adagrad-steps-once-for-each-lookup.md).

**Fix.** A pass that ends while a node is still running is nested. It leaves its gradients to a hook of that node, which runs in the outer pass.
Queueing another callback would not do: PyTorch gives it to the pass that is ending.

**Test.** `test_a_lookup_that_a_checkpoint_only_uses_is_part_of_the_step`, in tests/python/test_torch_passes.py, which failed before the fix.

**Cost.** None. It needs PyTorch 2.

The first version also handed over a pass that one of the node's hooks had started. That was too late for another hook, so the step was lost, as independent testing
found. Now the node's own `backward` must be on the stack: `test_a_pass_that_a_hook_starts_takes_its_step`.
