# A node that returned from a partition erased its doubted holds

**Found by** independent testing of open versions.

**How it showed.** While its node was cut off, a program closed one replaced version, and another that it had open was replaced. That one was deleted as soon as the node was back.

**Cause.** The close left the agent a record to store. It sent that before it had heard of the second replacement, and it took the place of the record with the doubts.

**Fix.** A record says how far its agent had heard, and a doubt which commit made it. A doubt stays until a record lists the version, or is from after that commit.

**Test.** `CatalogTest.AReturningAgentEndsNoDoubtBeforeItHasHeardOfTheReplacement`, and `spec/doubts.pml`.

**Cost.** A record of holds has two more members.
