# A module's hint refused appended ids, and its save named another job

**Found by.** Independent testing of clients.

**How it showed.** `hint` raised IndexError for an id that a lookup took. A file from `torch.save(model)` had the credential of a job that only served the same table.

**Cause.** Only lookups read the length again. The save took the first module's table that had the region's id.

**Fix.** A hint reads the length again too. The save keeps to the job of the table that is being pickled.

**Test.** `test_a_hint_takes_the_rows_that_others_appended` and `test_a_saved_model_names_no_job_but_its_own`.

**Cost.** None.
