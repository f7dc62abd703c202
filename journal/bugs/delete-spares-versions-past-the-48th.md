# A delete spared the versions past the 48th

**Found by.** Independent testing of the controllers.

**How it showed.** A grantee held 60 versions. The owner deleted the name and published it anew at once, and 11 stayed readable.

**Cause.** One edit takes 49 keys, and the sweep spared the rest once the name existed again.

**Fix.** The sweep spares only versions of the name's present [lineage](delete-beside-a-publisher-cuts-nobody-off.md). The others can't be opened
again meanwhile, and the delete sweeps them before it returns.

**Test.** `NoVersionOfADeletedNameOutlivesItBesideALaterRegion`, in tests/controller/catalog_test.cpp. It fails in a build with the fix's lines taken
out.

**Cost.** Nothing more.
