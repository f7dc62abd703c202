# A step on long rows of 16 bits rounded twice

**Found by.** Independent testing of training.

**How it showed.** After one step of SGD on 4,096 columns of bfloat16, 16% of the weights differed from a step that rounds once.

**Cause.** Servers step only rows that lie in one block. Others were added to, and an add takes its operand in the table's type. Steps with `adagrad=` did the same.

**Fix.** The changes of a 16-bit table go as a step of SGD in float32, on equal pieces of rows that each lie in one block.

**Test.** `test_long_rows_of_16_bits_round_once` in tests/python/test_torch_step_outcomes.py.

**Cost.** Such a step sends twice the bytes. Pieces are as long as the greatest common divisor of a row and a block, so an odd width makes one for each number. With `adagrad=` the sums take a second round trip.
