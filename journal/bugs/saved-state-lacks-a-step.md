# A saved state lacked a step that its row had

**Found by.** Independent testing of training under crashes.

**How it showed.** A host with a trainer, its agent and a server crashed during a step. In a checkpoint that another node then saved, some rows had the step and their sums lacked it.

**Cause.** A row's new state is a debt of the row's block until the primary pays it. A new primary paid only for the step's retry or the block's next step, and readers of the state don't see debts.

**Options.** The library could have sent an empty step to every block before saving. That leaves out every other way to read a state, and costs a write for each block.

**Fix.** At each new map a primary takes all its debts for arrears, as it does those whose payment failed or that came from another copy. It refuses reads of the blocks that they are owed to, and pays them itself. For that a debt now names the length of its state's blocks, in two bytes of its length that were always zero.

**Test.** `Steps.NoReaderOfAStateMissesAStepThatAFailureHasLeft`. The simulator's audit had stepped every row before it compared them, which hid the bug, and now compares first too. `spec/steps.pml` has a reader.

**Cost.** Blocks of a state that are in arrears can't be read while their shard has one copy, just as a block with an unfinished write can't. A debt that release 0.3.0 saved lacks that length, and still waits for its block's next step.
