# A checkpoint showed a table that had been revoked

**Found by.** Independent testing of checkpoints.

**How it showed.** A tenant had a grant on `*` with an exception for one table, and read that table in each new checkpoint.

**Cause.** A snapshot's copy was a new region like any other, and no operator could name it beforehand.

**Fix.** A copy's record keeps the exceptions that its source has when it is made. They bound what `*` gives, also for its states and its own copies, and a grant on the copy's name overrides them. The records' format is 8.

Two designs were dropped on paper. Entries among the owner's grants would meet their limit of 4,096 within a publication that may not fail. Looking the source up at each opening would expose every checkpoint once the table is deleted or replaced.

**Test.** `CatalogTest.ACopyKeepsTheExceptionsOfItsSourceUntilItGetsAGrantOfItsOwn`.

**Cost.** A revocation doesn't reach copies that were made before it, which must be revoked by name.
