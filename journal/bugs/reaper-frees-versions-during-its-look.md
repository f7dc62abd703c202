# The reaper freed open versions that were replaced during its look

**Found by** independent testing of open versions.

**How it showed.** A program had 1,000 regions open while its agent was down. Another node replaced them, and 3 to 4% of the handles gave `FF_NOT_FOUND`.

**Cause.** The reaper first stored the dead agent's holds from its file, and then let those of ended processes lapse. The second step also marked the node's record as complete, though it added nothing that had been replaced in between.

**Fix.** A lapse marks nothing, and concerns only the holds that the reaper has examined.

**Test.** `ClaimsTest.ADeadAgentsProgramKeepsVersionsThatAreReplacedWhileTheReaperLooks`.

**Cost.** None.
