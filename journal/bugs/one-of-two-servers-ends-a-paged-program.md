# The loss of one of two servers ended a paged program

**Found by.** A reading of the documents, which said that it only delays it.

**How it showed.** `SIGBUS` after 10 s, with "can't write block".

**Cause.** A cluster that is down to one server takes no write, and any failed write ended the program. So did a write in doubt after an agent's
crash.

**Fix.** After a timeout, or a write in doubt, the writer reads another block, which is neither cached nor being written. If the cluster answers, it writes again, for as long as it takes, and says
so. If not, the program ends as before.

**Test.** tests/python/test_paging_outages.py. Both of its tests of delay failed with the programs of c4b46dc.

**Cost.** With every server gone, a program that is writing ends after two timeouts, not one. With one of two gone for good, it waits until a server
is added.

**What failed.** My first version repeated only writes that had timed out. The test's kill gave a write in doubt, which was safe to repeat only once
servers refused late writes.
My second read the very block that it had failed to write. That failed the test now and then: a write that has reached the surviving server alone
keeps its block from being read.

**Not chosen.** Putting the page back in local memory would let the program go on, but with no bound on that memory.
