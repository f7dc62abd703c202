# An old controller's brief run turned a region to zeros

**Found by.** Independent testing of the operators' tools.

**How it showed.** Regions were deleted while the servers were stopped, and a controller of bdab308 ran for three seconds. After the next start an
untouched region read as zeros.

**Cause.** The old controller rewrote `map`, unaware of `map-difference`, which was then applied to another base and toggled a live region out.

**Fix.** The fence in [old-controller-deletes-private-regions](old-controller-deletes-private-regions.md).

**Test.** The same tests. The original sequence, with a real controller of bdab308, now reads the right bytes.

**Cost.** None.

**Left.** Records that such a controller spoiled under c4b46dc, before this release's first commit, are not detected.
