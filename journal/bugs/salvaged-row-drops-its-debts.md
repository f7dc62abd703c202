# A row that was given back after a loss lacked its state's last step

**Found by.** Reading the code.

**How it showed.** A shard was lost between a step's commit and its payment. A returning server gave back the row with the step, and the state without it.

**Cause.** Salvaging makes a new first version of each block, and left its debts out.

**Fix.** The debts come along, renumbered for that version, and are paid as arrears.

**Test.** `Steps.ARowThatIsGivenBackAfterALossBringsWhatItOwes`.

**Cost.** None.
