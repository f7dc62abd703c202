# A scan waited once for each prefetch that hung at a silent relay

**Found by.** Restoring tests that had gone with a feature (89d1399).

**How it showed.** In the simulator, a lone reader beside a paused relay had 8 reads of about 5 ms, and took 45 ms for 256 blocks.

**Cause.** Only the check every 5 ms moved a read off a server, even one already known to be silent.

**Fix.** A sealed read that finds its prefetch at a silent server is checked at once. The scan has one slow read, and takes 10 ms.

**Test.** `Relays.ALoneReaderWaitsOnlyOnceForASilentRelay`, which failed as above before the fix.

**The other lost guards.** `Dips.LeaveBatchesAQuarterOfTheConfiguredRateWhateverLimitRemains` takes the place of the test that a path's limit holds no batch (c89734d), at today's promise of a quarter.
An incast on a writable region (f88479f) was already covered by `Relays.AreNotNeededForACrowdsHintsToKeepItsP99`.

**Cost.** None seen.
