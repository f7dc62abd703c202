# A pyarrow dataset applies its old footer to a replaced file (pyarrow's own, on any filesystem)

**Found by.** Review of the code.

**How it showed.** A dataset was read, its Parquet file of 1,000 rows was replaced, and it was read again. The results were the same for a local file, for fsspec's local filesystem and for a region:

| the new file has | the old dataset gives | an old `ParquetFile` gives |
|---|---|---|
| 2,000 rows | 1,000 of the new rows | the old rows |
| 700 rows | `Invalid column metadata` | the old rows |

**Cause.** A dataset keeps each footer, and opens the file anew for each scan without asking for its size or time.

**Fix.** None is possible here. A scan by an old dataset and the second scan by a new one make the same calls, and each needs another version. The manual now says to make the dataset again.

DuckDB's `ATTACH 'fairfetch://x.db'` was looked at too. DuckDB turns the URL into a local path and says that no such file exists, as it does for fsspec's `memory://`. The manual says so.

**Test.** None, since the behaviour is not this project's.

**Cost.** None.
