# `put` refused its own tenant's name

**Found by.** Independent testing of the command line.

**How it showed.** `put default/x FILE` worked only while it overwrote in place.

**Cause.** Opening took `TENANT/NAME` for the tenant's own regions, and creating did not.

**Fix.** Creating strips the tenant's own name too.

**Test.** `ANewRegionsNameMayBeginWithItsOwnTenant`, in tests/controller/catalog_test.cpp. It fails in a build with the fix's lines taken out.

**Cost.** Nothing.
