# Two quick restarts of an agent cost an idle forked worker its version

**Found by.** Independent testing of the core, in a recorded load.

**How it showed.** A worker had inherited a sealed region, which its parent closed while the agent was away. The next agent stopped within a second of the parent's return. Once the name was replaced, the worker got `FF_NOT_FOUND`.

**Cause.** The parent's return took its entry out of `agent-N.holds`, and only the next sweep put one in for the heirs. In between the file looked complete and lacked the version. A close and a review also removed the old entry before they added the new.

**Fix.** A version's last holder always leaves by a review, which adds the new holders first. Reading the heirs' locks at each start would not do, since a controller reads the file too.

**Test.** `NodeHolds.AnHeirsVersionStaysInTheFileWhenItsParentReturnsWithoutIt`.

**Cost.** None.
