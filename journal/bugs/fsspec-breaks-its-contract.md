# Four calls of the filesystem didn't do what fsspec says

**Found by.** Independent testing of fsspec.

**How it showed.** `rm` ended an open file. `invalidate_cache(folder)` did nothing. `filecache::` with `check_files` raised. `cat_ranges` over 12,000 files gave `FF_LIMIT`.

**Cause.** `rm` deleted where the mount unlinks. Only one name was invalidated. `ukey` hashed the present time. All the files were opened at once.

**Fix.** `rm` unlinks, and a write that finds no room tries for 2 s, while the cache of open files lets go. A folder covers all below it. `ukey` goes by the version, and by the bytes of an unsealed region. Files are read 1,024 at a time.

**Test.** The last four tests, in tests/python/test_fsspec_versions.py. `test_ranges_of_more_files_than_a_process_may_have_open`, in tests/python/test_fsspec_names.py.

**Cost.** `rm` makes a commit for each file, where a hundred shared one. `ENOSPC` comes 2 s later.
