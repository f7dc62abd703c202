# A grantee reopened a version from before its grant

**Found by.** Independent testing of the controllers.

**How it showed.** An owner replaced a sealed region and only then granted it. While any job held the old version, the grantee read it with
`ff_reopen` and a lower id.

**Cause.** Reopening checked today's grant on the name, and ids count up.

**Fix.** `ff_region_id` has a random key of 32 bits above the id, and reopening needs both. The key comes from the creating request's id, which every
release has stored, so old regions have one. Asking the agent whether the job has the region open would fail after the agent's restart.

**Test.** `AVersionIsReopenedOnlyByWhoeverHasItsKey`, in tests/controller/catalog_test.cpp. It fails in a build with the fix's lines taken out. The
first reproduction tried every number below its own id, which now never ends. It was run with the lower ids alone, bare and under its own key.

**Cost.** A program that kept `ff_region_id`'s `uint64_t` in 32 bits, or took it for the id in `region list`, must change.
