# An agent on another host spoke for its predecessor's programs

**Found by** independent testing of deletions.

**How it showed.** An agent crashed and its id started with another folder. `region delete` returned at once, and a program of the first agent then read the region 86 times.

**Cause.** The new agent confirmed the deletion for the node. Only in the same folder does its start make the old programs drop their caches.

**Fix.** Unless its predecessor's end is recorded, an agent with another folder first waits out a permit. It marks the folder as its own only afterwards, so a start that is cut short waits again.

**Test.** `OldState.AnAgentWithAnotherFolderWaitsOutItsPredecessorsPermit`.

**Cost.** Such a start takes 5 s longer.
