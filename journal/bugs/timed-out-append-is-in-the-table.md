# An append that raised TIMEOUT had added its row

**Found by.** Independent testing, with a checker of recorded histories, while a server was paused.

**How it showed.** `append` said that nothing was written, and its retry stored the row a second time.

**Cause.** A swap gives no answer, so the append read the header again after its last one, and passed that read's error on.

**Fix.** Only an append's own last swap can add its rows. Any failure after that swap is `WRITE_UNKNOWN`.

**Test.** `test_an_append_that_says_timeout_has_added_nothing` fails each read of the header in turn.

**Cost.** None.
