# A step on a region that another had grown changed rows that it didn't name

**Found by.** Independent testing of writes through the C interface.

**How it showed.** Bare rows of 400 bytes fitted in one block when a program opened them, and another handle then grew the region. A step on the row that now spanned two blocks gave `FF_INVALID`, but had changed its neighbour, and read beyond the gradients.

**Cause.** The library asked whether rows span blocks before the ids had made it learn the new size. Each half of the row then went out as a whole row.

**Fix.** Steps, and the reading and setting of states, check their ids by one function, which asks that afterwards. Pooled reads already did.

**Test.** `StepsTest.NothingIsWrittenIfAnothersGrowthHasMadeRowsSpanBlocks`.

**Cost.** A few divisions for each table of a step. Not measured.
