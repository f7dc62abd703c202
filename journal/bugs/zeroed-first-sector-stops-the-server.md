# A saved file that began with zeros kept its server from starting

**Found by.** Independent testing of the fixes to deployments. It is in c4b46dc too.

**How it showed.** With the first 512 bytes of one saved file zeroed, every `cluster up` failed, though the second head and the other copies were sound.

**Cause.** Twelve zeros are a valid first section: the checksum is seeded with its kind and place, both zero. So the file counted as intact but not understood.

**Fix.** No format has a section of kind 0, so one is damage.

**Test.** `SavedData.AZeroedStartIsDamageLikeAnyOther`. The reproduction was seen to fail without the fix. Earlier tests changed only single bits.

**Cost.** None.
