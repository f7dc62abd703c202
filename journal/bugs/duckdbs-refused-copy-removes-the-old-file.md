# DuckDB's refused COPY removed the version before

**Found by.** Independent testing of fsspec at a tenant's quota.

**How it showed.** A `COPY` with `use_tmp_file false` was refused for lack of room, and the file that it was to replace was gone.

**Cause.** DuckDB removes a failed file by name. The filesystem took that to mean the new file only while it was still open, and a refusal closes it.

**Fix.** It means the new file from its opening until its publication.

**Test.** `test_duckdbs_refused_copy_leaves_the_version_before`, in tests/python/test_fsspec_closing.py.

**Cost.** None.
