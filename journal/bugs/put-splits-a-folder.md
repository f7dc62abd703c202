# `put` of a folder landed in two places

**Found by.** Independent testing of the operator's commands.

**How it showed.** The tenant `acme` put 1,500 files to `acme/acme`. 768 went to `acme/`, and `get` gave only the other 732.

**Cause.** A name loses its tenant's only while no top folder has that name, and the first batch made one.

**Fix.** For `put` and `get`, a folder whose first two parts are the same is the tenant's own, as it is spelled.

**Test.** `test_a_folder_that_repeats_its_tenants_name_stays_together`, in tests/python/test_put_full_names.py.

**Cost.** None.
