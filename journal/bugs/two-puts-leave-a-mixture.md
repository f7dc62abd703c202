# Two `put`s of one name can leave a mixture of both files (open)

**Found by.** Independent testing of the commands.

**How it showed.** Two `put`s over an unsealed region of the same size both succeeded, and it then had blocks of each file. Every block was one of the two.

**Cause.** Such a `put` writes in place, as two programs might, and nothing orders writes of different blocks.

**Fix.** None. Swapping in a new region would cut off the programs that have the old one open, which the released `put` does not. Keeping a second `put` out
takes a lock across nodes, with a lease for a killed holder, and the catalog has none.

**Test.** The expected failure `test_two_puts_in_place_leave_one_file`.
