# A mapping's counts were zeros while its agent was away

**Found by.** Independent testing of the client library. It was a lead, from reading.

**How it showed.** `ff_mapping_get_stats` gave `FF_OK`, with zeros for the job.

**Cause.** The pager's thread asked the agent, which stopped paging meanwhile, and ignored the error.

**Fix.** The caller's thread asks, and gets the error.

**Test.** `test_counts_are_not_made_up_without_an_agent`, in tests/python/test_paging_outages.py. It failed with the programs of c4b46dc.

**Cost.** None.
