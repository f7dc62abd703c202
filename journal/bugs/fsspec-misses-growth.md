# An open fsspec file missed its region's growth

**Found by.** Independent testing of fsspec.

**How it showed.** It ended at the old size, and `size` disagreed with `info`.

**Cause.** `File` kept the size of its opening.

**Fix.** An unsealed region's size is asked for when a read reaches the known end, and by `size`.

**Test.** `test_an_open_file_follows_its_regions_growth`, in tests/python/test_fsspec_versions.py.

**Cost.** One call to the agent for each such read.
