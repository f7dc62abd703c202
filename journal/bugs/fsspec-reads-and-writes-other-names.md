# fsspec read one region by a name and wrote another

**Found by.** Independent testing of fsspec.

**How it showed.** Writing `default/config` left `config` old and hid the tenant's other full names. A tenant named `sales` made one's own `/sales/part` unusable. `rm(["a[1].csv"])` deleted `a1.csv`, and `rm("run[1]")` the folder `run1`.

**Cause.** Writes added a leading "/" and reads dropped it. Only a single file's name was taken literally.

**Fix.** Every call passes the name as it was given, and `makedirs` makes no folder of the tenant's own name. A name that is refused for lack of a grant doesn't exist to `exists`, since one may create it. `expand_path` takes any existing name literally, for `rm`, `mv`, `cp`, `cat` and `get`.

**Test.** tests/python/test_fsspec_names.py.

**Cost.** `exists` and `isfile` are false for another tenant's region that isn't granted, where they raised.
