# pandas wrote a buffered fsspec file to the local disk

**Found by.** Independent testing of the clients.

**How it showed.** `to_parquet(io.BufferedWriter(files.open(name, "wb")))` made a local file, and an empty version replaced the old one.

**Cause.** pandas takes the `name` of any `BufferedWriter` for a local path, and writes there in its place.

**Fix.** A file that is being written has a `path` and no `name`, as fsspec's own files do. A URL as its name wouldn't do: pandas would publish through that, and the empty file's close would then replace it.

**Test.** `test_pandas_takes_no_buffered_file_for_a_local_one`, in tests/python/test_fsspec_closing.py. It failed before the fix.

**Cost.** A program that read `name` must read `path`.
