# Rows that spanned blocks could be torn

**Found by.** The developers, who had put it in the manual as a caveat.

**How it showed.** With rows of 3,000 bytes and no fault, a reader saw halves of two writers' rows.

**Cause.** Only a block is atomic, and a table's rows lay back to back.

**Fix.** A region's record says how many of its bytes each block holds. `store(writable=True)` chooses the most that are whole rows, from the second block on. The library maps byte offsets past the padding, and `put` and `get` add and drop it, so the table is still the same plain .npy file to
all but calls on whole blocks. Older regions hold 4,096, and are unchanged.

`put` does the same for a .npy file that it doesn't seal. NumPy's header is usually 128 bytes, so even rows of 256 spanned blocks. The record therefore also says how
much the first block holds, which follows from the rule that the last row ends the region. The file keeps every byte. A row's size is the data's over the number
of rows, so `put` needs no parser of dtypes. It replaces a region of the same size whose padding is for other rows, which at first it overwrote in place.

**Left.** Rows still span blocks if they are longer than a block, or if their region was made without knowing them: by `create`, from bare rows, or by an earlier
release. Such a region can't be laid out again under the programs that have it open, and the last option below is the only other way.
`test_bare_rows_and_long_ones_are_written_whole` is the expected failure.

**Test.** tests/python/test_whole_rows.py. Its tests of placement and of two writers fail with the package of c4b46dc. For `put`, the test of placement was
an expected failure until the second fix.

**Cost.** Room: none for rows that are a power of two, 1.6% for 96 bytes, 14% for 1,200, and nearly double at 2,049. Such tables take a division for
each row, and a copy of the offsets for each gather. A program that reads such a table by whole blocks must use `ff_first_block_bytes` and `ff_block_bytes`. A write has 4 more bytes.

The first version padded the first block too, which moved the rows from byte 4,096. An existing test that wrote there caught it, and programs may do the same.

These were weighed, and not built:

| option | why not |
|---|---|
| Pad each row in the .npy file, with a structured dtype | `numpy.load` would give another dtype than was stored, and rows of 1,200 bytes would take 70% more. |
| Pad in Python alone, and have `get` know the header | `put` of a saved table would bring the tearing back, and C programs' offsets would be wrong. |
| Make a write atomic across neighbouring blocks | Extents end somewhere, so it would need a commit across shards. |

## Why the rest has no fix

A row in two blocks is two updates, perhaps on two servers. A writer that is killed between them leaves half a row for good, and both blocks are then sound and still. So nothing that a reader or a living writer
does can help. Either the row must lie in one block, or the servers must commit two blocks together, and readers' caches give them up together. The second is a transaction, which the protocol doesn't have, and is the only way for a row over 4 KB.

| for what is left | why not |
|---|---|
| Read until two reads agree | They agree on the half row of a writer that is paused or dead. |
| Lock the row | Blocks have no compare-and-swap, a lock in the catalog takes a commit to etcd for each row, and a dead holder still leaves half a row. |
| Keep a version or a checksum with each row | Bare rows have no room for one, and programs write the same bytes by offset. It would show a torn row, but couldn't mend it. |
| Pad bare rows in `put` or `create` | Neither is told a row's length. Each opening names its own, and two may differ. |
| Pad them when a table is first opened | It moves bytes under programs that have the region open, and a region can't get the further blocks. |
| Refuse to write a row that spans blocks | Most such programs are right: those that load and then read, give each row one user, or only add. For long rows they would have no other way. |

A program that needs whole rows of up to 4 KB has them with `store(writable=True)`, `put` of a .npy file, or `ff_create_hidden` with `row_bytes`.

**Since then.** Such writes are refused: see [only-a-block-is-atomic](../only-a-block-is-atomic.md).
