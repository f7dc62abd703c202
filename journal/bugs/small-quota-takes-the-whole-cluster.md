# A small quota took the whole cluster's room

**Found by.** Independent testing of the control plane.

**How it showed.** A tenant with a quota of 8 MiB made regions of one block, and reserved all 230 MiB.

**Cause.** The quota counted blocks, and room counted whole extents.

**Fix.** Room counts blocks too. Servers take memory block by block, so the rest of an extent never was needed. Counting extents in the quota would
have refused regions that tenants may make today.

**Test.** `ATenantTakesNoMoreRoomThanItsQuotaCounts` in tests/controller/promised_room_test.cpp. Before the catalog was changed, it showed 32 times
the quota's count.

**Cost.** None. `reserved_bytes` falls by up to 124 KiB for each region.
