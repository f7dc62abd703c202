# Each of many replacements waited out the same outage

**Found by.** Independent testing of the replacing of synced regions.

**How it showed.** With one of two servers down, a `publish_many` that replaced synced regions waited for the job's whole timeout once for each region.

**Cause.** Each region was sealed, synced and published by itself, whatever had become of the one before.

**Fix.** After one timeout or outage, the call's other replacements of synced regions fail at once. Each batch's regions are also sealed before any is waited for.

**Test.** `test_many_replacements_wait_out_an_outage_only_once`.

**Cost.** A small region that avoids a bad disk fails too, if an earlier one of the same call has met it.
