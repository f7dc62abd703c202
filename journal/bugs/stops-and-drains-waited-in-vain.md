# Stops, starts and drains waited for no good reason

**Found by.** Independent testing of the operator's tools.

**How it showed.** A drained server with a bad disk refused every `SIGTERM`. `cluster down` asked for 171 MiB where the saves took 0.1. After a power cut during the saves, the controllers waited for every server. A drain waited in silence for a dead server's disk.

**Cause.** A server insisted on saving no blocks. `down` guessed what the files spared. The note that says "no save" was cleared before the save began. Nothing said why files stayed.

**Fix.** A drained server stops though its save fails. Each server counts what it would save. The note is cleared just before the save gets its name, and set again if that fails. `status`, and so `drain`, names what keeps the files.

**Test.** `DisksTest.ADrainedServerStopsThoughItCannotSave`, `DisksTest.AServerKnowsHowLittleItsSaveNeeds`, `SavedFiles.AServerWhoseSaveNeverEndedCountsAsCrashed` and `DrainTest.SaysThatFilesWaitForAServerThatIsDown`.

**Cost.** None.
