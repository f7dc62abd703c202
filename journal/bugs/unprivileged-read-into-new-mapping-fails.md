# Without privilege, a system call fails on an untouched page (open)

**Found by.** Independent testing of `fairfetch run` and mappings.

**How it showed.** Reading a file into a new private mapping gave `EFAULT`, though nothing had been evicted.

**Cause.** Without privilege, Linux fails a system call on any missing page that a userfaultfd watches, and an untouched page is missing.

**Fix.** None. The documents now name untouched pages too. Mapping the page of zeros everywhere would let such a call through, but the pager would
then not hear of first writes, and couldn't keep the cap. Protecting those pages brings `EFAULT` back. I built neither.

**Test.** `test_any_user_may_read_a_file_into_a_new_mapping`, in tests/python/test_same_result.py, is an expected failure.

**Cost.** None.
