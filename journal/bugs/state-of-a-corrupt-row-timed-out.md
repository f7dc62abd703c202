# Reads of an optimizer's state timed out for good

**Found by** the fault simulator: 50 of the first 6,341 seeds with damage failed, from 1,000,000,157 on. The tests run only the first 100.

**How it showed.** A step was unfinished, and its row's block was damaged with no sound copy left. Reads of the row gave `FF_CORRUPT`, but those of its state gave `FF_TIMEOUT`, long after all faults had ended.

**Cause.** The state is withheld until the step's debt is paid. That needs the row's block to be committed, and no damaged block is replicated.

**Fix.** Such a read gives `FF_CORRUPT` for as long as one of the row's block would. The block is looked at for each read, so a mend or a whole write ends that at once.

**Test.** `Steps.AStateIsCorruptWhileTheRowOfItsUnfinishedStepIs`. All 50 seeds pass.

**Cost.** None.
