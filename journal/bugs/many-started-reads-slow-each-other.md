# Many started reads slowed each other

**Found by.** Independent testing of reads and pins.

**How it showed.** With 200,000 started reads waiting, about 200 arrived a second, against over 6,600 with 4,000.

**Cause.** The prefetch thread went through all of them at each step, to find those that had been hurried.

**Fix.** It goes through them only after one has been hurried or cancelled, and moves those to the front.

**Test.** Only a clock shows it, so it has none of its own. `ReadingsTest` covers hurried and cancelled reads.

**Cost.** None.
