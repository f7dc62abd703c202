# A write to /TENANT/NAME replaced NAME

**Found by.** Independent testing of the fixes to the mount and to fsspec.

**How it showed.** `files.put("local", "/default/notes")` replaced the tenant's "notes". So did `get_mapper`, a `DirFileSystem` and pandas' `to_parquet`.

**Cause.** `_strip_protocol` took the slash away and marked the string by its class, which every join or slice loses.

**Fix.** The slash stays in the string. fsspec and pyarrow compare stripped paths with listed names, so a listing spells names as its folder was spelled.

Making the folder first was tried, and helped only `put` and `mv`: pandas strips a path through the class, which has no cluster to ask.

**Test.** `test_a_write_into_a_folder_of_the_tenants_name_replaces_nothing_outside`, in tests/python/test_fsspec_names.py.

**Cost.** `ls("/a")` gives "/a/b", where it gave "a/b".
