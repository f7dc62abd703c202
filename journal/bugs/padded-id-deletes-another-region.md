# `region delete --id 010` deleted region 8

**Found by.** Independent testing of the operators' tools.

**How it showed.** It printed nothing and exited with 0. `drain ""`, as from an unset variable, drained server 0.

**Cause.** CLI11 reads integers in base 0, and an empty word as zero.

**Fix.** Every numeric option of every command gets one transform, which drops leading zeros and refuses an empty word.

**Test.** `test_a_padded_number_is_decimal` and `test_an_empty_word_is_no_number`, in tests/python/test_commands.py. They fail with the command of
c4b46dc.

**Cost.** None.
