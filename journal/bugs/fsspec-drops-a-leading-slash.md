# A put to /TENANT/NAME replaced NAME

**Found by.** Independent testing of the fixes to the mount and to fsspec.

**How it showed.** `files.put("local", "/default/notes")` replaced the tenant's "notes".

**Cause.** fsspec builds each target anew, without the mark of the leading slash.

**Fix.** `put` and `mv` first make the folder, after which both spellings mean it. A mapper and pandas' `to_parquet` still drop the slash while there is no such folder.

**Test.** `test_a_write_into_a_folder_of_the_tenants_name_replaces_nothing_outside`, in tests/python/test_fsspec_names.py. Its mapper is expected to fail.

**Cost.** Two opens for each part of a target that has a leading slash.
