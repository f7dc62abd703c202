# The trace of an unnamed region could not be replayed

**Found by.** Independent testing of the client library.

**How it showed.** `sim` said "region is missing" for a private region with the empty name.

**Cause.** A trace named regions only by the program's name for them. Two private regions, or two versions, of one name also became one.

**Fix.** The recorder gives each region id a name of its own: `unnamed` for none, and `NAME#2` and so on for one that is taken. Control characters
become spaces, and the ends are trimmed as the reader would.

**Test.** `GivesEachRegionANameOfItsOwn` in tests/client/trace_test.cpp. It fails with the library of dae699d, though first for the buffered trace.

**Cost.** A scenario that declares its regions must declare `NAME#2` too.
