# A write through `copy.copy` of a filesystem escaped a failed transaction

**Found by.** Independent testing of the [fix for workers](fsspec-workers-inherit-a-transaction.md), which caused it.

**How it showed.** The file was replaced at once, and stayed so when the transaction failed.

**Cause.** A pickle leaves out the transaction, and `copy.copy` went the same way.

**Fix.** A shallow copy joins the transaction until that ends, as a filesystem that is made within it does.

**Test.** `test_a_shallow_copy_is_within_the_transaction_while_that_lasts`, which failed before the fix.

**Cost.** None.
