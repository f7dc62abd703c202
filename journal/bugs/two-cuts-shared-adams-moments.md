# Two cuts of one table shared Adam's state

**Found by.** Independent testing of clients, as a lead from reading.

**How it showed.** A table of 16 columns that was also opened as rows of 8 gave both optimizers one state. Each took some of the other's first moments for its second.

**Cause.** A state was checked only by its layout, and for Adam that is the same for both. Adagrad's sums mean the same in either, and RowWiseAdagrad's layouts differ.

**Fix.** The first optimizer records the rows' size after the count of steps, and one with other rows is refused. An earlier state has 0 there, and takes the next optimizer's.

**Test.** `test_two_cuts_of_a_table_do_not_share_adams_moments`.

**Cost.** Up to three round trips when an Adam opens a table's state. Not measured. C programs own that block, and get no such check.
