# A dataset under OWN-TENANT/FOLDER could be written but not listed

**Found by.** Reading the code of the fsspec filesystem.

**How it showed.** `write_to_dataset("TENANT/sales")` with `delete_matching` kept the old files, so `sales` had each row twice, and the name that was written could not be read.

**Cause.** The catalog resolves a tenant's name in a region's name, but not in a listing's prefix.

**Fix.** A folder that has no entries is also looked for without a first part that is a tenant's name. That tenant is the job's own if both spellings of an entry open one region.

**Test.** `test_a_folder_is_listed_as_it_was_spelled`, in tests/python/test_fsspec_names.py.

**Cost.** A missing name takes one more open for each of its folders, and `ls` one more page.
