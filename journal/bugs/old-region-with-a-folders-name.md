# A stored region named `d/` could not be replaced

**Found by** a review of the rules for names.

**How it showed.** Release 0.3.0 let such a region have bytes. Replacing it gave `FF_INVALID`.

**Cause.** That refusal came before the exception for names that exist.

**Fix.** A name whose region has bytes can be replaced, whatever it is.

**Test.** `CatalogTest.AStoredRegionWithAFoldersNameAndBytesCanBeReplaced`, which failed before.

**Cost.** None.
