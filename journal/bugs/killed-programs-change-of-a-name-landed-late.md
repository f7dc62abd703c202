# A killed program's publication deleted its successor's table

**Found by.** Independent testing of the core.

**How it showed.** A program hung in `seal` with `replace` while its node had no path to the controllers, and was killed. Its successor stored a table of that name and wrote to it. Seconds later the dead program's region took the name, and the table was deleted.

**Cause.** The agent looked for a hang-up only before it took a call up, and then repeated the change until its deadline. A copy that was held up on its way could land late too.

**Fix.** A dead process's change of a name replaces none that begins after its end (`late_names.pml`). The agent sends a copy only if the process lives once the controller has given its challenge. A controller refuses a change to a name for which it has decided one with a later challenge, or seen another controller's commit since, and the caller sends it again. That covers publications, deletions, renamings, growth, times and restores' marks, and an operator's commands too.

A simpler rule, to refuse if the name has changed at all since the challenge, would let only one of a queue of rivals through for each round. With this one a queue keeps its order, and only those that were overtaken on their way come again.

One copy that was sent while the program lived can still land after a successor has merely opened the name and written, if it is held up for less than its timeout. A deletion would have to stop the table's writes before it asked about its caller to exclude that.

**Test.** `LateCallTest.AKilledProgramsChangeIsNotSentAfterItsEnd`, `LateCallTest.AChangeThatIsHeldUpOnItsWaySparesWhatBeganLater` and `ChangeOrder.*`.

**Cost.** No round trip is added, unless changes of one name cross. A controller keeps up to 65,536 names' times, in about 2 MB.
