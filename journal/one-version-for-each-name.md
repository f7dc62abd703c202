# Connectors that read the wrong thing

fsspec, pyarrow and PyG each assume something of a backend that ours didn't provide, and gave wrong rows with no error.

## A replaced file

A pyarrow dataset keeps each footer and opens the file anew for each scan, so it gave 1,000 of a replaced file's 2,000 rows. DuckDB opens one URL many times in a query. For DuckDB, `_open_files.py`
[guessed](bugs/duckdb-reads-two-versions.md) which query a call belonged to, from the thread and the caller's line of code. For pyarrow we had [concluded](bugs/pyarrow-dataset-keeps-an-old-footer.md) that no fix was possible, since an old dataset and a new one make the
same calls. That was wrong: they needn't both succeed.

**The rule.** A filesystem knows one version for each name, from its first `open`, `info` or `size`. If it finds another, it raises `ESTALE` until `invalidate_cache()`.

| option | outcome |
|---|---|
| Keep fsspec's cache of instances | Not built. `fsspec.open(URL)` and `pandas.read_parquet(URL)` would fail after every replacement, in a filesystem that the program never saw, and one reader's `invalidate_cache()` would unguard all others. |
| No cache at all | Not built. Each `fsspec.open(URL)` would attach a new job, with an empty cache. |
| A new filesystem for each call, over a shared job | Chosen. A URL alone always gives the latest version. |
| Hold a version only while a file of it is open | Not built. A dataset holds no file between scans. |
| Refuse `invalidate_cache()` while a query has the old version open | Not built. A connection keeps its last result open, so this would fail for good, as [it did before](bugs/duckdb-reads-two-versions.md). |

DuckDB asks for the size by URL before each read, so after `invalidate_cache()` an unfinished query would get the new size for its old file. A file that was opened by URL therefore fails once its name means another version.
A file that was opened by its bare name keeps its version.

**The cost.** A DuckDB connection needs `invalidate_cache()` after each replacement, where a new query used to see the new version by itself.

**Missed at first.** The obvious answer to the error is to call `invalidate_cache()` and scan the same dataset again, and that gave half the rows as before. pyarrow wraps the filesystem in a new `FSSpecHandler` for each dataset,
so the versions that a dataset has read are kept on its handler too, which is found on the stack.

With DuckDB 1.5, on Parquet, JSON and CSV and with one and four threads, we left a query unfinished, replaced its file, and then did nothing, invalidated, or also ran a second query. Of those 18 cases 10 gave the old version whole,
8 failed, and none was wrong. A prepared statement gave the new version in all 6.

## Whose data

fsspec's key for an instance leaves out the environment, so after `$FAIRFETCH_CREDENTIAL` changed, a URL read the earlier tenant's data. A shared job is now found by its keywords, the credential's variable and the folder's real path.
Our first list stopped there. The library also takes the credential from a file in the folder, so the job is made again when that file changes. A pickle used to name only the keywords, and
so read as whoever loaded it. It now holds the job, whose token refuses another credential, and the versions.

## Names and ranges

- pyarrow cuts the folder's name off each path that `find(withdirs=True)` gives. At "/" that took the first letter, and `a_b.parquet` became a hidden file. Such names now begin with the folder as it was spelled. `ls`, `glob` and a plain `find` still give bare names, which programs may compare.
- The base class's `cat_file` passed a negative length for a crossed range, which reads to the end. Ours is a slice.
- The base class strips "fairfetch::" too, so a region with a name like that was read as another. Reading that code showed it.

## PyG

`filter_custom_store` reads every feature by the sampled nodes' ids, and files it under its name alone. So edge features were those of other edges, and one node type's `x` replaced another's.

Our loader now tells the two kinds apart as PyG's `Data` does: by name and by length. It reads edges' features by `e_id`, before the program's `transform`, and refuses a store
with several types or a feature that fits neither. Refusing all edge features would have been shorter, but the sampler already had the ids.

PyG's own loaders never tell the store which edges they sampled, so there it can only refuse. It marks the attributes that it lists, and raises if one index comes back for an edge's feature, for two types or for two lengths.
Looking up the stack for `filter_custom_store`'s arguments would give the right rows, but ties us to its local variables, and was not built.

## Tests

These failed with the earlier package:

- test_fsspec_versions.py: `test_a_dataset_gives_no_rows_by_an_old_footer`, `test_a_name_has_one_version_until_it_is_invalidated`, and `test_a_result_that_was_read_in_part_holds_up_no_later_query`, which was an expected failure in this form.
- test_fsspec.py: `test_a_url_follows_the_credential`, `test_a_url_follows_the_folder_and_its_credential`, `test_pyarrow_reads_the_whole_folder`, `test_a_range_is_a_slice` and `test_a_name_may_begin_as_the_protocol_does`.
- test_pyg.py: `test_edges_have_their_own_features`, `test_names_decide_where_there_are_as_many_edges_as_nodes`, `test_features_that_are_not_the_graphs_are_refused` and `test_pygs_loaders_get_no_rows_of_the_wrong_kind`.

## What testing found

- **A shared handler.** It forgot a name when a new dataset asked about it, and so left an old dataset on it unguarded. It never forgets now, so a program makes its own handler again after a replacement.
  Two cases of `test_a_handler_of_the_programs_own_keeps_its_versions` failed before.
- **As many edges as nodes.** A feature was taken for the edges' if its name contained "edge", as "knowledge" does, and otherwise for the nodes', as "weight" was. The loader now refuses one whose type or name doesn't say.
- **An unfinished DuckDB query across `invalidate_cache()`.** Of 16 cases, the 8 that had begun to read the replaced file failed. The 8 that had read only its footer gave 1,000,000 of the new version's 2,000,000 rows, and both such queries
  do the same on a local file that is renamed over. Refusing while an old file is open wouldn't end it: with `union_by_name` the query held no file of that name, and its `open` was the same call as a new query's. Without `invalidate_cache()` the
  new version can't be opened, so that call is the program's word that it has dropped such queries, and the manual says so.
- **Must a name that was read once hold up a later query?** A dataset is guarded by its handler too, so the filesystem could keep separate versions for bare names and for URLs, which DuckDB uses. But fsspec itself turns one spelling into
  the other, as `cat(URL)` does, so one reader could get two versions. Not built. With three faults planted in how `size` finds an open file, `test_an_open_file_keeps_its_version` and `test_a_running_query_keeps_its_version` both failed each time.
