# Moving a cluster out of /tmp deleted an etcd that lay behind a link

**Found by.** Independent testing of the fixes to deployments, before they were released.

**How it showed.** Where `etcd` in the old default folder was a link to another disk, the first `cluster up` deleted etcd's only database.

**Cause.** The move copied the link as a link, and erasing the old folder then followed it.

**Fix.** A folder that holds any link stays where it is, and is used there. Keeping the links would leave relative ones dangling.

**Test.** The test of the move in tests/control/folders_test.cpp. The reproduction was seen to fail without the fix.

**Cost.** Such a cluster stays under /tmp until its user moves it.
