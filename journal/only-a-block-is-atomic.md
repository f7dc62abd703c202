# Only a block is atomic

## The problem

Two things pretended that a larger unit than a block changes at once.

- **Rows that span blocks.** With two writers and rows of 8,192 bytes, 19,849 of 722,688 rows were read with two values, with no fault at all.
- **`put` in place.** A second `put` of 32 MiB was stopped after a second. `get` then ended with 0, and gave 6,758,400 old bytes and 26,796,032 new ones.

Both had been met before, and patched. [Padding](bugs/rows-that-span-blocks-are-torn.md) mended the tables whose rows are known and short. A
[lock](bugs/two-puts-leave-a-mixture.md) kept two `put`s apart, and needed rules in the catalog, a wait of one lease in the agent, and a sweep after its restart. Neither helps
against a writer that dies half-way, because both blocks are then sound and still.

## Options

| option | result |
|---|---|
| Keep a long row within one extent, which has one primary | Tried in a rough patch: 496 of 344,227 reads were still torn. Each block is committed, cached and invalidated by itself. |
| Commit several blocks together | Not built. Readers' caches would have to give them up together too, which changes every read for the sake of rows over 4 KB. |
| Mark a region as being overwritten, and have `get` refuse it | Not built. Programs would still read the mixture, and the old file would be gone. |
| **Refuse to write rows that span blocks, unless the caller says `torn_rows=True`** | Chosen. |
| **Always load a hidden region, and swap it in** | Chosen. That path existed already. It took out 254 lines and put in 53, tests included. |

The refusal had been rejected once, because most programs that write such rows are right: they load and then read, or give each row one user. That was true, and
was the wrong test. The programs that are wrong can't tell, and the right ones now pay one keyword.

## The rule

A table knows where its rows lie and where its region's blocks end. Ends are evenly spaced, so if the first two among the rows fall between rows, all do. A test
compares that with a look at every row, on 20,000 random layouts.

- **The whole table refuses, not the rows that span.** Otherwise a program would pass its tests and fail on some later id.
- **It refuses at the write, not at `store` or the opening.** Every stored table must still open and read. And whoever has loaded a large table can open it again with the keyword, without loading it again.
- **A region that is to be sealed is exempt.** Nobody can open it yet, a write in doubt prevents its seal, and it can't be padded.
- **`ff_scatter` is unchanged.** It writes ranges of bytes, and its contract says block by block.

`job.create(row_bytes=)` and `put --row-bytes` give bare rows the padding that `.npy` files had.

## What it costs

- `put` needs room for both versions, and open handles of the old one give `FF_NOT_FOUND`.
- A tenant with a grant to write could `put` into another's region. It can't replace one, so that is refused now. Letting it would have made a
  region that one tenant's job loads and another tenant pays for, whose right must be checked again when it is published.
- A write tests one more attribute in Python.

## What nearly went wrong

Loading a pickled checkpoint writes its rows to a new private region, through the table's own layout. With rows over 4 KB that would have been refused, even for a
sealed table. No test had such a checkpoint: it was found by listing every write in the package.

## Tests

`test_a_put_that_is_killed_leaves_the_old_file` and `test_rows_that_span_blocks_are_written_only_on_request` fail at 6823144.

## What testing found

Nothing was torn or mixed.

- **`put`.** Three writers replaced one name, sealed and not, through two nodes, beside two readers. In five runs of a minute, 496 of 1,321 `put`s were killed and others paused, and in four of the runs servers, agents and the controller were killed or paused 54 times.
  Each of 7,389 `get`s that succeeded gave one whole version, and none gave one that an acknowledged `put` had replaced. Another 203 failed, because their unsealed version was replaced meanwhile.
- **Room.** In three runs the servers then held two copies of the last version and nothing else. In the two others they held more at first. In one, that was a replaced sealed version, and the run ended after 24 s. The other was watched for longer, and its room came back after 30 to 40 s,
  which fits the `reap_after_ms` for which a restarted agent keeps its node's versions.
- **Rows.** Tables of 14 widths and 3 lengths were made in up to seven ways, copied, pickled and checkpointed, and each was written in six ways. Of 6,048 writes, exactly the 990 to tables with a row that spans blocks were refused.
  With two writers and the loss of a server, none of 2,637,600 rows from `put --row-bytes 1000` was torn.

One fault: a backward pass that reached such a table raised only after it had changed Adagrad's sums and other tables. It now raises first. `test_a_pass_that_reaches_rows_which_span_blocks_changes_no_table` failed before.
