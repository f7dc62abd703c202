# A test of datasets failed when other test files ran before it

**Found by.** A trial of fixes to the mount.

**How it showed.** `test_a_handler_of_the_programs_own_keeps_its_versions[/]` failed in one run of seven, whose output was not kept.

**Cause.** Files that run in one pytest process share a cluster. That case reads all of "/", where test_fsspec_folders.py leaves two datasets. In that order it fails, with 101,998 rows for 100,000. We first looked for a race, and 125 runs by itself on a busy machine all passed.

**Fix.** The fixture deletes what is there first.

**Test.** That test, after test_fsspec_folders.py.

**Cost.** None.
