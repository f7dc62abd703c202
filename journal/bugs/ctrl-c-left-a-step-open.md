# Ctrl-C left a step open, which stopped all checkpoints

**Found by.** Independent testing that followed the guide.

**How it showed.** After one interrupt in a few hundred, in an interpreter that lived on, every snapshot of the trainer's tables timed out.

**Cause.** A generator began and ended the step, and Python can raise KeyboardInterrupt between any two of its lines.

**Fix.** The context manager is compiled, and is entered only by `with` statements.

**Test.** `test_no_signal_leaves_a_step_open`.

**Cost.** None that was measured.
