# A delete behind a partition blamed the controllers

**Found by.** Review of the messages.

**How it showed.** The message began "no controller can help", though a controller had deleted the region, and named no server.

**Cause.** The caller goes on to the next controller after any `FF_UNAVAILABLE`, and put all their answers behind those words.

**Fix.** It still tries the others, since one may hear more. If any has said that the change is made, that is the whole message, with the node and the servers that can't be reached. `tenant set --new-credential` then prints the credential too.

**Test.** `PartitionTest.ARevocationDoesNotSucceedWhileANodeAndItsServersCanGoOnWithoutIt` checks how the message begins. A delete has the same one.

**Cost.** None.
